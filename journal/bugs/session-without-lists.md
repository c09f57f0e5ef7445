# A session without its lists

**Found by** a run of `consumer-outage` with 300,000 clients on real processes, which broke `presence_lag` 23 times. **Fixed** for lists of up to 2,304 entries.

A device read its lists after its password sign-in, and stored them a second later. If the directory failed in between, or the device restarted and the directory then failed, it neither rang, published
nor saw presence for the whole outage. It could not even show `unknown`, since it did not know its contacts.

## First changes

| Change | Effect |
|---|---|
| The grant says whether the user has blocked anybody | If not, that process rings through witnesses without its lists |
| Lists that were missing or outdated are stored at once | The window for a restart is one write, not a second more |

## The fix

| Option | Verdict |
|---|---|
| The session starts, but `signed_in` waits for the lists | A new state, in which a sign-in has been refused although its session rings and would resume |
| Read the lists with the password proof, before the login commits | The old device would stay valid in a failure. But it costs every login a round trip, and needs a second way to authenticate a read |
| The grant carries all of them | Several datagrams, of which any can be lost, for one request from an address that may be forged |
| The grant carries the first page, and the sign-in reads the rest before it succeeds (chosen) | A read that times out is like a lost grant, which the retry already handles |

Only the last was built. A device that holds the granted version reads nothing.

**Cost.**

- A proof is padded to 1,149 bytes. It replaces the first request for a page, which had that size.
- With over 16 contacts, or a block, `signed_in` comes one round trip later, and one more for each 768 contacts. The lists come one round trip earlier than before.
- A device that loses the directory within that round trip is refused, and cannot call until the directory returns. Before, it could call but had no presence. Its user's previous device is replaced in both cases, as after a lost grant.
- A grant in the last round trip of an attempt becomes a refusal, which is retried at once.

`real-morning` in simulation, one run each, with [the change to hints](../decisions/start-cost.md#hint-updates): 717 password attempts against 689, and a `time_to_callable_p99` of 2.86 s against 3.20.

**Tests.** `AwaitedListsTest` and `SignInWhoseListsDoNotArriveIsRefusedAndRetried` failed without the read.

My first version repeated the read in every attempt. With commits of 1.3 s, long lists never arrived within one, and 11.5% of the calls failed in `slow-replica-links` with seed 303. Only the first attempt waits now, which gives 0.65%:
`ListsThatTakeLongerThanAnAttemptDelayOnlyTheFirst`.

Two tests had passed by their random stream, and were changed. `BlockedContactSeesNoPresence` expected `offline` after 25 s, although the earlier presence may stay for 30; it now also checks that a new presence is never shown.
`KeyThatOneUserRequestedDoesNotReachTheNextUserOfTheDevice` missed a request that was sent over a link; it still fails without its rule.

## The device's own presence

A later run with 300,000 clients broke `presence_lag` once more. A link came up 1.5 s before the sign-in's deadline, the read timed out, the next attempt skipped it, and the directory died 0.5 s later. The user showed as offline for 312 s.

A read that had under 1.5 s is now repeated once. And a device that goes on without its lists takes its presence key from the grant's first page, so its contacts see it. That key is not stored, so a restart in the outage loses it.
`ReadOfTheListsThatHadLittleTimeIsRepeated` and `DeviceWithoutItsLongListsShowsItsPresence` failed before.

## Open

Longer lists, or over 256 entries through a tunnel, could not arrive within the sign-in's 5 s on a slow path. The sign-in does not wait for them, since its user could not call meanwhile:
`ExpectedFailureDeviceWithoutItsLongListsSeesAndShowsPresence`.

**Why no design keeps everything here.** A list of 5,000 names is over 40 kB, which a path of 64 kbit/s cannot deliver in 5 s. Only the directory knows it. So a sign-in there is either refused, or succeeds before the device knows its contacts,
and the directory can fail at that moment. The device then cannot see their presence. Refusing would keep this promise by taking the calls away too.
That does not cover faster paths, for which nothing was attempted.

Nor does an attempt that follows such a timeout. A kill just after the reply [no longer loses the lists](kill-after-sign-in-loses-lists.md).
