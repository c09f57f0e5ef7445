# Outside test: sign-ins, lists and rolled-back devices

A model that had not seen the code first read the manual, and then tested d9dbebdc on real processes for 30 minutes; the later runs had the fix below. Each network had three replicas, 2 to 40 supernodes
and a network namespace of its own. nftables cut paths, and a TUN device delayed, dropped and duplicated packets. The machine's load fell from 150 to 20 meanwhile.

## The manual

The tester wrote this account from the manual alone, and then compared it with the source.

- **A ring with the directory.** The callee notes the time and asks a replica. The request is a log entry, so it is ordered with every login. The permit says that both sessions are current and the caller is not blocked.
  It lasts 3 s, and is renewed. A login is held until 3.1 s after the last one.
- **Without it.** The callee's supernode collects 13 signatures from each user's 31 witnesses, of which 3 hold a lease. They last 15 s. A takeover first needs 21 witnesses, which wait out their signatures. The callee checks blocks itself.
- **A restart of all replicas.** No etcd voter starts again. Each replica offers its log's position. Once all participants have, or all but one of an even count, they agree on a plan, and start a new cluster from the highest log.

The source contradicted none of it. These questions stayed open, and their pages now answer them.

| Question | Answer | Page |
|---|---|---|
| Does a retry restart the 3 s? "First sent" suggested that it does not | Each retry is a new request, with its own lifetime | `permits.md` |
| Does a *caller's* takeover wait? | For the witnesses' signatures, but not for the directory's permits | `permits.md` |
| Who refuses for the call policy, and for an invisible callee? | The directory; the callee, before it asks | `permits.md` |
| What follows the election after a full restart? | Waits of 3.1 s and 3 s, which only other pages stated | `recovery.md` |

## What was tried

| Subject | Cases | Result |
|---|---|---|
| A sign-in with its lists | 0, 17, 300, 2,304, 2,500 and 5,000 contacts. Round trips up to 2 s, 15% loss, replies that stop after 400 to 9,000 bytes, an outage after the reply, and two key rotations | Every list was complete. Each refused sign-in succeeded by itself |
| Rollbacks | Before `invisible`, a removal, a block and a call policy. In place, as a copy, twice, of one file, and with a new login. With the directory, with a slow one, and without. Random sequences of these | One leak |
| Erasure | Takeover, sign-out, suspension, deletion and reset, each on a running, a stopped and a frozen device. Refused sign-ins, kills in mid command, an unreadable `session`, a missed rotation, a minimum version and a `restore` | One leak. No device that could resume lost its lists |
| A late link | Down, without an address, or silent, for 0.3 to 45 s; with and without the directory | Callable within 0.5 s in each timed case |
| Files of 0.1, ff51f76 and 0.2 | Replicas and peers killed six times in their first start; then a resume, a password sign-in or a takeover. The `-changed` and `-rotation` fixtures too | Lists, blocks and `invisible` were kept |
| Two logins | 79 pairs, 0 to 3 s apart, with delay, loss, duplicates or an outage | Never two sessions. The older won only within its round trip |

## Finds

**A rolled-back device forgets an `invisible` from an outage, if it starts after that (open).** The choice reaches only the witnesses. The grant then has the earlier version, and a granted session does not wait for the witnesses, so the user shows as online.
A random sequence found it. It recurred in 6 of 6 runs, by resume and by password. It did not in 3 runs without the rollback, nor in 3 that started during the outage. [A fix](../decisions/rolled-back-privacy.md#what-remains) changes the protocol.
The test is `ExpectedFailureChoiceThatOnlyTheWitnessesHaveHoldsAfterTheOutage`.

**The previous user's display names outlasted another user's sign-in (fixed).** They stayed in `display-names` until the next `list_contacts`. A session that starts without stored lists now erases them.
`SignInOfAnotherUserErasesTheDisplayNames` failed before. The previous user's `contacts` stays until the new lists have been read, and a deleted account's `display-names` until the first `list_contacts` if the next owner signs in before the device has heard of the deletion.

## Observations

- A kill directly after the reply to `sign_in` lost the stored lists in 2 of 4 runs. That window is [known](../bugs/session-without-lists.md#open).
- Of two logins within a round trip of 1 to 2 s, the older is refused with `unavailable` 3 to 9 times, and wins after 14 to 32 s. `limits.md` now says so.
- A restarted client that hears nothing sent about 17 packets a second for all of 45 s, mostly to its three supernodes. One that lacked only the directory, without witnesses, sent them about 10.
- With another network's `network.toml`, a device resumes in its own network through its cached supernodes. It reports `signed_in`, and is not callable.

## Not tried

Full or slow disks, power loss, `recover`, sign-ins by token, proxies, and witnesses that change.
