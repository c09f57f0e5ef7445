# Calls and the pool without the directory

## Problem

[Witnesses](witness-model.md) replace the directory's permit. A call also needs supernodes, and a way to find the callee. Reading the overlay for what assumed the directory gave:

| Assumption | Effect in an outage | Now |
|---|---|---|
| A peer learns its address from a role report | No restarted peer serves | The stored address, and what gossip partners in three networks see |
| A directory answer proves that the peer's own network works | Nobody replaces a lost pool | Any other peer's answer or request proves it |
| Orphans ask the directory for the new supernodes | They stay detached | They cache 8 candidates |
| Dial-back partners and a quarter of the gossip partners come from the sample | Verdicts freeze, and gossip goes to the dead | Cached candidates |
| A restarted supernode learns the pool's size from the sample | It says 1, and all its clients poll every 3 s | Gossip passes the counts on |
| A failed hint update is repeated after 2 s | Most clients would retry for hours, and return together | Back-off to 5 minutes while every attachment reports the directory silent |
| Any unread change means that a caller may be blocked | One failed `add_contact` would stop all rings | Only a block or unblock of that caller counts |
| The index is asked again after 1 s, because hints are faster | A moved callee is found late | 250 ms while the directory is silent |

Standing, the gossip filter, `unknown` presence and validation needed no change: each already lapses to a rule without the directory.

## Contact points for orphans

| Option | Verdict |
|---|---|
| The addresses in rosters | Not built. 100,000 orphans would ask 31 witnesses, which must sign at that moment, and clients would have to store rosters |
| Candidates, named by supernodes from their gossip | Chosen. They spread over the whole reserve, and the peer that is asked can serve |

`pool-loss-without-quorum`, seeds 1 and 2. The first row is of the whole run on the file's seed; the others end at 40 to 150 s, after nearly all failures.

| Step | Failed calls | Dropped | Orphan p99 |
|---|---|---|---|
| Before | 194 | 25 | 45 s |
| Every second attempt of the search goes to a candidate | 29, 33 | 1, 1 | 18, 29 s |
| A refusal refers to every supernode heard of since the client's loss, not only within 1 s and with a free slot | 29, 30 | 0, 1 | 17, 18 s |
| Candidates have their own back-off, from 0.3 s | 37, 33 | 0, 0 | 14, 25 s |

Two runs cannot separate the last three rows by failed calls. The last was kept because no call dropped. I had guessed that the referrals caused the slow orphans, and then that the back-off did.
Neither removed them, and the cause is not traced. The likely one is that the first supernodes drop handshakes while their uplinks queue.

The pool forms within 2 s: 21 of 29 supernodes. The failures of seed 2, by a trace of each dial, were:

| Calls | Cause |
|---|---|
| About 12 | Dialled from 1 s before the loss to 2 s after it. Nobody has noticed yet, and no witness can be asked without a supernode. This alone is 0.9% |
| About 15 | The callee was still detached, or the new index lacked its record. One caller's only supernode had not yet found the others |
| About 6 | An end had lost its state, and needed its password |

Meeting 1% on every seed so needs attachments that exist before the loss, at peers that it spares. [cold-standby.md](cold-standby.md) continues with that.

## When the callee asks the witnesses

A witness permit makes a takeover of either user wait for up to 16 s, and lets a paused machine ring longer, so it is requested only when the directory's is overdue or too short.
In `slow-replica-links` that is every call. Asking both sources always was not tried, for that reason.

## Blocks

A block is stored as unconfirmed before it is sent, and the request queue waits for that write, for at most 1 s. A task in that queue would have been simpler, but would have ended the batching of blocks.
If the disk fails, the block [is not acknowledged](../bugs/block-lost-after-disk-failure.md).

A callee ignores a caller whom its list blocks. Without the directory, every dial without a reply then has the cause `callee_offline`, even if the index lists the callee. A distinct cause would show a blocked caller who is online.

## `flash-storm`

Nearly all failures involve the 1% of devices that have lost their state. I first blamed the wait for a sign-in slot, and let password sign-ins pass the booked resumes. Its gain was not measured alone.
They still took until 65 s. Their login is a takeover, which needs 21 witnesses; 90% of those restart too, and each then waits 15.9 s. With about 17 s for each of 180 devices, that fails about 0.4% of the calls,
against a target of 0.5%.

## Runs

[Later changes and runs](../results/outage-storms.md) trace these misses.

All are simulated, on a machine that was too busy to finish the long ones. A run that was stopped has the verdict `invalid`. Seeds from 101 on were not used for any change.
Those marked † lack the last changes to the search for candidates.

| Scenario | Seed | Extent | Failed calls | Target | Other bounds |
|---|---|---|---|---|---|
| `shared-patch` | 1 † | 5,000 clients, 200 s | 0 of 1,688 | 0.1% | Met |
| | 101 † | Whole | 1 of 4,512 | | Met |
| | 102 | Stopped at 253 s | 6 of 2,304, all in progress at the stop | | Not judged |
| `long-outage`, between signed-in clients | 101, 102, 103 † | Stopped after about 50 of 190 minutes | 0 of 3,066; 1 of 3,015; 0 of 3,146 | 0.1% | None dropped; presence p99 15 s; a witness sent 3.5 kbit/s |
| | 104 | 1,000 clients, 10% eligible; stopped after 106 minutes | 0 of 2,276 | | None dropped |
| `flash-storm` | 1 † | 5,000 clients, before passwords passed resumes | 6 of 650 | 0.5% | Met |
| | 1 † | Whole | 12 of 2,344: 0.51% | | **Presence lagged by 65.5 s** |
| | 101 | Whole | 10 of 2,343: 0.43% | | **Presence lagged by 68.5 s** |
| `slow-replica-links` | 1 † | Whole | 0 of 1,050 | 0.1% | Met |
| | 101, 102, 103 | Whole | **0.19%, 0.104%, 0.48%** | | Met |
| `pool-loss-without-quorum` | 101, 102, 103 | Whole | **1.9%**, 0.78%, **2.1%** | 1% | None dropped |
| `pool-loss` | 101 | 6,000 clients | 0 of 511 | 0.5% | Met |

In `long-outage` 13 to 15% of all calls fail, nearly all with an end that is not signed in. In the examples that end had arrived during the outage without a stored session.
No run reached the directory's return. In `slow-replica-links`, five of the eight failures have an end that was not signed in; they were not traced further. Neither was the lag in `flash-storm`:
the slowest samples are users who stopped at 13 to 16 s, as most of the pool did.
