# A simulated client's memory outside presence

## Problem

Simulating 8 million clients in 100 GiB allows 13 KiB for each. The peak was 19 to 22 KiB, and an earlier
heap profile had explained only 15.7 KB of it. Everything but presence, the engine, the checker and the
directory was given 5.5 KB. **That was missed:** it takes 5.8 KB at 100,000 clients before the allocator's
free blocks, which add over 1 KB.

All runs are `simulate scenarios/patch-minute.toml --media-sample 0.005 --probe-sample 0.004
--presence-sample 0.001` with five accounts for each client, once each, on a busy virtual machine with 32
AMD EPYC cores. Heap figures come from a sampling wrapper around `operator new`.

## Where the memory was

Bytes for each client, at the peak of a run with 60,000:

| Use | Bytes |
|---|---|
| Presence | about 9,600 |
| Peers, links, hosts and supernodes' other tables | 6,900 |
| Engine, checker, accounts and replicas | 2,000 |
| Free blocks, the program and the profiler | about 2,400 |
| Resident | 20,970 |

The first three rows include 1,300 bytes of rounding to size classes. Most of the gap was presence, which
had 6.2 KB in the earlier profile, taken before all clients had started. The wrapper first missed blocks
freed inside `libprotobuf.so`; the two approximate rows are corrected for that by an estimated 1 KB.

Live bytes peak near the end of the warm-up. In the whole of `patch-morning` at 30,000 they then fell from
515 to 455 MiB and ended at 466 MiB, while resident memory rose from 648 to 677 MiB.

## Layout

Histories stayed byte-identical. "Size" is from `sizeof`; the other figures are from the profile.

| Change | Bytes saved for each client |
|---|---|
| The supernode cache stores retry times only while they are pending (size) | 120 |
| Lazy responder limits and handshake queue; handlers only for bound channels (size) | 120 |
| The sign-in's supernodes are freed after use; lazy account commands, timers and invite limits (size) | 200 |
| A link stores only its own end's fields: 112 bytes, not 128 (size, 9 ends) | 140 |
| The client table holds pointers | 130 |
| A client's entry holds its key once | 35 |
| Lazy impairments and loss bursts; TCP arrival times outside the flows | 90 |
| The index by id owns a supernode's links | about 100 |
| Lazy uplink queues and tunnel limits; a pool view without spare capacity | about 130 |

With these and the active session in its own block, the
state that is prefetched for an input is 2,304 bytes instead of 3,024. The layout's own CPU time was not
measured side by side. Comparing histories caught one bug: a new ticket did not reset indexed links.

## Allocator

| Trial | Clients | Peak, MiB | CPU seconds | Kept |
|---|---|---|---|---|
| Slabs with fine size classes up to 4 KiB, instead of mimalloc, side by side | 100,000 | 1,547 to 1,528 | 369 to 338 | Yes |
| The same, before a fix that returns more empty slabs | 150,000 | 2,496 to 2,465 | 656 to 626 | |
| A larger block from a class with over 1/16 free, before a new slab (with the profiler) | 100,000 | 1,579 to 1,548 | not side by side | Yes |
| `link_idle_timeout` of 40 s, not 90 s (with the profiler) | 100,000 | 1,579 to 1,563 | 447 to 451 | No |
| With that, a warm-up of 400 s, not 160 s | 100,000 | 1,563 to 1,501 | 26% more events | An option |

- The slabs were expected to save 7%. Rounding fell from 7% to 2.5% of the heap, but finer classes share
  their free blocks less, and each thread keeps a slab in each class.
- The shorter timeout added 1.3% of events, and four tests of presence and calls failed with it.
- The slab heap has run on at most 8 threads, and at most 4 with a large population.

## What is left

Bytes for each of 100,000 clients: the peer 2,640, links 1,470, the host 700, attachments at both ends
460, stored state and NAT flows 330, and other components 240. A supernode's links grow with the pool, by an
estimated 0.3 to 1.6 KB for each client at 8 million. An estimated third of the peer is references and
virtual table pointers; removing them would change every component's interface.
