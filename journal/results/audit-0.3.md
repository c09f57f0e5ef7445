# The audit and the last outside test of 0.3

A model that wrote none of the product did this, on 32 cores that other workloads kept at a load of 60 to 300. It also made the two fixes below, and no other model has read them or the changed rules.
[audit.md](audit.md) has the earlier audits.

## What is promised, and which rule checks it

| Promise | Rules of `tools/run_audit.py` | Added now |
|---|---|---|
| `durability` | Each list entry, profile and password is a register. Administration, contact requests, missed calls and the call policy are read back | A call that is missed during an outage is listed once. A refused caller leaves none. A display name is one that its user has set |
| `sign_in_deadline` | One reply within 5 s, a retry-after, and the automatic retry | Now also through outages, and waits for witnesses |
| `single_session` | The order of logins, no command of a replaced session, and the end of its call and presence within 5 s | A session that a login, `sign-out`, `suspend-account`, `delete-account` or `reset_password` has ended does not resume in an outage |
| `no_stale_ring` | No ring starts after the replacement, or outlasts it | Without the directory, such a session neither rings nor dials. A block and the call policy hold there, also after a restart or a takeover |
| `call_continuity` | One relayed call outlasts all faults | Those now include outages, and the loss of the pool in one |
| `presence_lag`, `storm_recovery` | Sweeps after the faults, and a storm of 30% | A change of presence shows during each outage |
| Calls ring through witnesses | None | Two peers ring each other throughout each outage |
| An even count restarts without one replica | None | A write within 15 s |

**The audit had never had a witness.** It ran 8 supernodes, a roster needs 31 peers, and no outage outlasted 12 s. It now adds 32 candidates and outages of 20 to 30 s: the directory is killed, paused or cut off, alone, with 30% of
the eligible peers, or with the whole pool. Splits of that length put up to half of the replicas, and 20 to 70% of the eligible peers, on an island. `--no-witnesses` gives the former deployment, which `test_short_audit_finds_no_violation` keeps.

**My first extension could not fail.** It used 40 supernodes as witnesses, and a build whose witnesses ignore all floors broke no rule of sessions or rings: the supernodes' takeover notices stopped nearly every replaced device first. So the witnesses are now
candidates, and one fault restarts every supernode in the outage. With only that fault, twice, the same build broke eight rules, among them one for each of the five ways to end a session.

The audit does not cover an outage of hours, a lease's end, `restore`, `recover`, a resize, a power loss, the gaps in a call's audio, or more than one roster.

## Runs

Each has 216 s of outages and 360 s of other faults. The last three had a raised scheduling priority, and no recorded stall of the recorder.

| Seed | Replicas | Commit | Longest stall of the recorder | Violations |
|---|---|---|---|---|
| 202 (200 s, first extension) | 4 | Before e350a6d2 | 0.15 s | A write took 18 s. The audit's own delay device was 8.7 s behind |
| 203 (first extension) | 6 | Before e350a6d2 | 0.14 s | **An older login won** |
| 211 | 4 | fee1d065 | 2.8 s | 108 late replies, one more at a peer that is not recorded, and a late retry |
| 212 | 6 | fee1d065 | 2.2 s | 78 late replies; an `answer` of a replaced session, which was the checker's mistake |
| 213 | 4 | 6d6f0006 | 0.8 s | One reply after 5.02 s |
| 214 | 6 | 6d6f0006 | 2.1 s | 18 late replies |
| 217 | 3 | 6d6f0006 | 1.2 s | 34 late replies |
| 215 | 4 | 6d6f0006 | None | **None** |
| 216 | 6 | 6d6f0006 | None | **None** |
| 218 | 5 | ae7d2ffb | None | **None** |

Each late reply in a record coincides with a stall of the recorder or its sync probe, which share the peers' cores. The promises assume that a timer is at most 0.5 s late, so I blame the machine. I did not trace the two other violations of
seed 211 one by one. Three replicas had no run without stalls.

The three clean runs had 7,098 peer processes, 625,516 reads of list entries, 6,379 sign-ins and 1,791 rings, of which 477 came while no replica served. They tried 113 ended sessions and 49 refused callers in outages and splits. Without the
directory, a ring took at most 0.35 s and a change of presence 0.92 s. Four and six replicas served within 2.7 s of a restart without one.

### An older login won

Two devices were told to sign in 1.003 s apart while cut off. The newer one was granted, and three of the four running replicas were then killed. After the formation, 3.5 s later, the older login displaced it. No packet was delayed.

**Cause.** A first challenge is compared with the stored login at the time of its *answer*, so that a command after a grant is never refused. That was safe while a slow answer made the client fetch a second challenge, which is compared by its date.
Commit 27f27287 let the client subtract the wait for the log from the round trip. So a request that waited through an election looked fast, and won by up to that wait. The record has no challenges, so this is inferred, and reproduced in virtual time.

**Fix.** A replica states the wait only if the command is newer without it. Otherwise the client counts it, and asks again above 0.9 s.

**Test.** `HeldChallengeTest.WaitForTheLogDoesNotMakeLoginLookNewer` failed before. `SlowLogDoesNotMakeLoginLookNewer` had passed with the fault.

**Cost.** One more challenge in that case.

### Changes of the audit itself

| Change | Reason |
|---|---|
| An `answer` to a connected call is judged at the time of the connection | Two dials crossed and connected. The device was paused and replaced, and 0.7 s after it ran again, its `answer` returned `ok` and did nothing. This is looser for that case only |
| `blocked` is no read of the block list if the callee has set a call policy | The policy gives the same error. No recorded user had set one before |
| Routes enter nftables in batches | 17,000 pairs exceed one netlink message |
| The delay device has its own session | It shared one scheduler group with all devices |

## The reproduction scripts of earlier finds

135 of the 140 hold. The other five resize from or to one replica in place, and [are replaced](../decisions/signed-history.md#one-replica-no-longer-grows-in-place). None shows a regression. They ran in full on the programs from just before e350a6d2, and at ae7d2ffb.

| Script | Did not hold at first, because |
|---|---|
| Those that import the wire client | I ported it to wire version 3 before they ran |
| `caller-learns-callee-address` | A blocked caller now gets no reply at all. The script accepts that |
| Two of the documented restore | My copy lacked the manual, from which they read the command |
| `overlapping-list-reads-answer-late`, in both full runs | Load: 11 and 10 of 400 replies were late, for 0.6 s of CPU time. It held in both repeats |
| `storm-recovery-false-pass`, in both full runs | Load: `storm` declared the run invalid. It held when repeated |
| `sign-in-across-restore-aborts-directory`, in the second | The sign-in ended before the script had set its trigger, probably through load. It held in the first, and when repeated |

## Outside test

About 35 minutes of runs, on real processes.

| Mechanism | Tried | Result |
|---|---|---|
| A hung leader | 31 runs with 3 to 6 replicas. Its disk, WAL, database or store hangs under writes and a takeover; the others then restart, in most runs with one disk wiped or rolled back | None of 43,870 writes was lost, and the replaced session wrote nothing. Writes paused for at most 0.6 s. With 3 or 5 replicas, the three runs that waited saw the removal after 21 to 22 s |
| The store's migration | 12 directories of 60,000 accounts, which 0.2 wrote until it was killed. 25 kills of the first start, full disks, EIO, a flipped bit, and a start of 0.2 afterwards | No write was lost, and epochs rose. **One find** |
| The repair of files | Each of six files empty, partly zeroed or with a damaged copy; edits that keep the size and time, are slow or follow a load at once; UTF-16; a link; a copy with retired keys | No edit was lost, and retired keys did not serve |
| The erasure of witnesses | 14 of 31 lose their state directory, only their session, or only their witness files, or return at another path | Only the first counted as erased, and the replaced device did not ring. See below |
| Cold standbys | Four losses of the whole pool during five relayed calls: three together with the directory, and one with a takeover | No other call dropped, audio was back within 1.9 s, and the replaced call ended |
| Paced sign-ins | 59 restarts at one sign-in a second, with 16 takeovers | No stale ring or write. The takeovers took 49 to 82 s, as their tenth of the rate implies |
| Refusals before the handshake | 50 clients for four supernodes of capacity 2 | 14 were callable, and all 4.1 s after a fifth supernode started |
| Shedding of invites | The only supernode runs for 2 ms in every 32, 102 or 402 | At the last, 3 of 65 dials failed cleanly. A connected call survived. I did not confirm that it shed any |
| PCM frames, echo cancellation | All five rates, wrong sizes and ids, mute, hold, four unpaced threads across call ends, a takeover | No crash, and no audio of one call in the next. A synthetic echo fell by 25 to 59 dB, but by 19 dB at a delay of 0, and not at all if the stated delay was 180 ms short |
| `--metrics` | `promtool`, bad requests, 100 idle connections, a port in use, a restart | No find |

**Find: a full disk at the upgrade advised `recover` or `restore`.** All replicas migrate at once. Without room for one table file, each said only that no store can follow the log, and named commands that can lose writes, although free space ends
the wait. The state now first names a replica whose store does not open (`StoreThatDoesNotOpenIsNamedBeforeAnyLossyCommand`, which failed before). The `recovery.command` of `status` is unchanged.

**Two stated limits, confirmed.** I deleted the state directories of 14 *running* witnesses that were cut off, and started peers with the same machine id, paths and accounts at other addresses. They counted as erased, and the replaced device then rang through them
in an outage. And 14 witnesses that lost only their witness files resumed without a password, so they did not count as erased, and a takeover was still blocked after 75 s.

Not tried: a real sound device, a real power loss, and the supervisor's TLS server.

## After the last fix

Both were repeated on 57c6b696, whose programs are those of 0.3.

- The audit found no violation with the fresh seeds 4404 at four replicas and 4406 at six. They judged 3,478 grants and 1,234 rings, and 310 calls that had to ring without the directory.
- Of the 140 scripts, the same 135 hold.
