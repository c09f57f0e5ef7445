# A partition during the storm

## Problem

On 100 machines, a 60 s partition of a tenth of them made `patch-morning` miss six expectations, and the
supernodes' control traffic rose sixfold ([many-machines.md](../results/many-machines.md)).

The reproduction is simulated, with one run for each figure: 6,000 clients with 30 calls of 5 s per user-hour, of
which 10% restart within 60 s while 10% are cut off for 60 s. Every start is probed. Unlike a site's, its
victims do not reach each other.

| Build | Failed calls of about 5,180 | Time to callable, p99 and p99.9 | Amplification | Attached after the heal, 97% |
|---|---|---|---|---|
| Before | 10 | 20.0 s, 26.8 s | 1.57 | |
| A cut-off device probes, and ends its sign-in back-off | 1 | 1.36 s, 2.85 s | 1.67 | 4.03 s |
| Also: a reconnected client returns to its location hint; fewer directory probes | 0 | 1.33 s, 4.23 s | 1.11 | 0.95 s |

On real sockets (`storm`, 1,500 clients, 40 s of partition, a busy machine) none of 289 calls failed, the
p99 was 1.32 s, and 97% were attached 0.89 s after the heal.

At 2a11da9, a simulated `patch-morning` of 10,000 clients with 1.5 calls of 60 s per user-hour met every expectation with
both faults added: 5% off from 571 s for 75 s with their state lost, and 10% cut off from 616 s. None of 6,062 calls
failed. Time to callable had a p99 of 1.44 s and a p99.9 of 5.2 s, and the audio gap a p99 of 0.487 s against 0.5 s.

## Ending the back-off

| Option | Verdict |
|---|---|
| A shorter back-off, or everyone probes the directory | Not built: millions of clients would load a directory that is down |
| Probe supernodes, and stop at any answer | Enough for the emulator's partition, but a supernode inside a cut-off site answers too |
| Stop only if most answer, or one that reaches the directory (chosen) | `retry-flood` with 5,000 clients is unchanged: amplification 4.18 before and 4.14 after, with 26 datagrams for each start |

A device with no cache can only probe a replica. Doing so every 2 s sent 361 datagrams in 10 minutes of silence,
against a budget of 200. It now probes every 4 s, and its attempts send less. Such devices are the p99.9 above.

## Returning to the hint

A healed client attached to whichever cached supernode it was trying, so 408 of 600 had to update their
location hint. Now 50 to 77 do.

## The control traffic

Sent by all eligible peers, in kbit/s, over 10 s each:

| Traffic | Before the partition | Peak during it |
|---|---|---|
| Presence, to clients | 802 | 5,441 |
| Presence, between supernodes | 3,428 | 9,130 |
| Attachment, with its responses | 1,539 | 2,549 |

It was presence. The orphans of the cut-off supernodes subscribe again, and the loss of over 4.5% of the pool
lifted the index's budget from 380 to 2,500 kbit/s, a factor of 6.6. Greetings to silent clients were also repeated
outside that budget; they are now paced. The simulated mean rose only 2.5-fold, from a busier baseline, so the
attribution of the whole sixfold rise is an inference.
