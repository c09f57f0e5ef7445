# The collapse of relayed call setup

**Problem.** In one benchmark run on a noisy machine, relayed call setup fell from 6,000 to 1,200 calls a second, at 3,735 µs each, and 5.5% failed.

**Provoking it.** The benchmark's relayed calls ran with 600 users, 72 calls in flight and three supernodes. `bench/throttle`, changed to slow every thread, limited
one kind of process for 10 to 14 s. Slow replicas (1% of a core) and slow clients (4%) failed no call. Slow supernodes did: at 4% they completed 190 calls a second
for each generator, and at 2% only 2. At 1%, the run took 3,342 µs a call and failed 3.7%, much like the original. All runs were on a busy machine.

## The loops

1. Each call in setup repeats signals and states on timers, about 60 datagrams a second whatever its progress. Enough calls keep the queue long, and so stay in setup.
2. Beyond 170 ms of queue, every idle client's ping is overdue. It probes its three supernodes and repeats each probe about five times. That alone filled the
   socket, even with every signal dropped.
3. The supernode's own timers expire while the answers wait in its socket. It repeats its requests, takes the directory for silent, and asks all clients for keepalives.

## Options

Cells give calls a second for one generator in the last 2 s of the slowdown, and the failed share of the whole run. Most are single runs. The prototypes are the commits
"Try five ways to keep a supernode's socket queue short" and "Try dropping all late signals at a supernode".

- **A:** skip a copy of a request that waited behind its original, and repeat no request whose response may be unread.
- **I:** behind a standing queue of 20 ms, only one datagram in 32 may be an invite.
- **S:** behind one of 250 ms, drop all signals.
- **F:** repeat no link request within 100 ms.

| Version | 2% of a core | 1.4% |
|---|---|---|
| None | 2, 0.4-1.8% | 1, 1.6-3% |
| F | 4, 0.2% | 2, 0.8% |
| A | 8, 0.5% | |
| A, I | 6, 0.1% | |
| A, I, F | 74, none | 2, 0.5% |
| I, S | 95, none | 0, 2.8% |
| I, S, F | | 1, 2.4% |
| **A, I, S (chosen)** | | 28 and 37, 1.2% and 1.9% |
| A, I, S, F | 124, none | 56 and 92, 0.2% and 0.06% |

The last row's 124 and 92 include the quieter call protocol of that day. At 1% even that version completes almost nothing.

F is the best addition, and was taken out again ("Repeat link requests by their round trip alone again"). It changes every path under 70 ms, and one client of
`AttachmentsTest.ReturnsToItsLocationHintAfterAPartitionWithoutTheDirectory` then missed its hint; why was not found. It is the next thing to try.
Limiting all setup datagrams to half of the traffic did not end loop 2. Dropping signals from 100 ms on failed fewer calls (0.01%), but puts call setup below handshakes.

**A wrong guess** was that A alone would do. I alone fails because loop 2's datagrams earn the invites their share.

**Cost.** Behind a standing queue a new call can wait for several retransmissions. Without one, nothing changes.

**Left.** After a sudden slowdown there are still 2 to 6 s with few calls, and the collapse remains near 1% of a core for 600 clients. No test runs the whole loop, and it was not
provoked at the benchmark's full size. One run of a variant without A failed 76% of its calls from the start, beside a build; its output was not kept.

## Fewer copies of a signal

"Double the interval of a call signal after two copies, not four" cut an unanswered dial from 12 invites for each supernode to at most 8, at round trips of 20 ms. It was reverted, because it failed more calls when the whole pool is lost.

| Failed calls with 5,000 clients, seeds 1 to 3 | Four copies | Two |
|---|---|---|
| `pool-loss`, of about 1,000 | 3, 3, 6 | 3, 3, 1 |
| `total-pool-loss`, of about 830 | 6, 3, 6 | 10, 5, 7 |

These counts are small, but so is the gain: by count, a supernode whose 200 clients each dial twice an hour gets 4 invites a second even if it answers none. Signals go to supernodes without a link, so they share no budget with link requests.
