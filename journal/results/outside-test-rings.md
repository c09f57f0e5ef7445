# Outside test of rings, takeovers and privacy

**Tested by** a model that wrote none of the code, for about 22 minutes, on real processes in one network namespace for each run, at a load average of 100 to 300 on 32 cores.
Except in the run with the defaults, `memory_kib` was 8: at that load, four networks of 64 supernodes did not finish their password hashes in 3 minutes.

| Run | Result |
|---|---|
| The defaults, 64 supernodes | `witness_coverage` was 1 at 34 s after the start of `up`. With every replica killed and a third of the supernodes and the callee restarted, the first call rang. A device that was replaced while off neither rang nor dialled |
| Random faults, twice for 7 minutes, once with 8% UDP loss: outages, restarts, pauses and splits of the pool, with replaced devices paused, cut off or rolled back | 3,655 dials, 1,844 rings and 216 takeovers. No replaced session rang, dialled or connected, and its calls ended within 5 s. Six long calls never ended |
| The same with the fixes and 15% UDP loss | 1,563 dials, 701 rings and 105 takeovers, with the same result. An invisible user rang on a new device, which is [a known limit](../bugs/unconfirmed-choice-leaks-presence.md). In outages, 4 of 123 ordinary calls failed, as did many to users whose list changes had failed; those were not analysed |
| A witness permit, restarts of none, a third or all of the witnesses, and a takeover that no notice reaches; 21 times | The ring ended within 15.0 s, and the new device signed in after at least 16.0 s |
| Every supernode killed, twice with and twice without the directory, among 30 peers without uptime | Four calls went on, with up to 6.1 s of silence. Without the directory no new call rang, as that pool has no roster |
| 29 cases of blocks, the call policy, invisibility, sign-outs and deletions before an outage, most with a rolled-back state directory | The finds below |

**Not tried:** delay (the kernel has no netem), cold standbys (no peer had the uptime of a candidate), rolled-back witnesses, NATs and the end of a lease.

## Finds

Each needs a state directory that is rolled back while the directory is away. The same cases passed without the rollback.

| Find | Outcome |
|---|---|
| A blocked contact saw the device online. Witnesses refused its rings, but confirmed its ticket without comparing the lists' version | Fixed: they answer `list_outdated`. The device still reports `signed_in`, since its ticket is current, but has no presence until it has read its lists. Test: `BlockedContactSeesNoPresence` |
| The blocked caller rang, 5 of 5 times, while any list change waited for the resume. The stated version counted that change, which had not been sent | Fixed: open changes count only after the grant. Test: `BlockedCallerDoesNotRingWhileAListChangeWaitsForTheResume` |
| The same if the process is killed while a block or a removal waits. It is stored as unconfirmed, and so passes for the lost block | [Fixed](../decisions/rolled-back-privacy.md). Test: `UnsentBlockHidesNoEarlierOne` |
| A device from before `set_presence invisible` shows as online, and rings for strangers. One from before a `remove_contact` by an invisible user without blocks rings for that contact | [Fixed](../decisions/rolled-back-privacy.md), within stated limits. Tests: `RolledBackChoiceTest` |

By the code, the first fix misses a session that the directory validates before it grants the resume, as in a storm: that reply had no list version either. It has one now.

Once, 5 s after a third of the supernodes had restarted in an outage, a user who turned invisible showed as offline, then online for 8 s, and then offline. That is within `presence_lag`.
