# One budget for what a client sends without an answer

## Problem

A client that heard nothing sent 23 to 28 datagrams a second, against 1.5 when idle. It kept up to 15 attempts to attach open, and each repeated its own hello.
In the simulator, these hellos alone [kept slow supernodes' queues full](../bugs/hello-loop.md) for a minute. A paused pool then answered every attempt, and each became a handshake.

## Decision

Hellos and requests of attachment, presence, tunnels and configuration share one token bucket, [`SendBudget`](../../src/link/send_budget.hpp), which answers refill.
[The manual](../../docs/links.md#the-send-budget) has its bound. It is for the whole peer: a bucket for each destination bounds nothing, because the search keeps finding new destinations.

Four changes aim at wasted public-key work. They were not measured apart on real processes.

- A late cookie restarts its attempt's timer, for as long as the cookie took.
- Once three supernodes respond, the overdue attempts end before their cookies are read.
- Keys are derived at the first packet, so a cookie that nothing waits for costs no X25519.
- A late response of a former attachment returns the client to all three, on their old links.

The search's own back-offs and `probe_rate` were to be deleted, and remain. They also pace attempts that are refused, and a refusal refills the budget.

## Options

`total-pool-loss` with 5,000 clients, 25 s, 24 calls a user-hour of 6 s, and `--media-sample 0.1`. Each seed has about 640 calls, and one run. Only the first and last rows have the same parent,
and differences of a few calls are noise. The intermediate versions were not kept.

| Burst; refill; tokens for an answer | Failed calls, from seed 1 | Orphans, p99 |
|---|---|---|
| No budget | 7, 10, 8, 10 | 3.3, 3.7, 3.6, 3.3 s |
| 12; 350 ms; 2 | 12, 12 | 3.9, 4.0 s |
| 12; 350 ms; 4 | 8, 10, 11, 12 | 3.6, 4.0, 3.4, 3.2 s |
| 20; 500 ms; 3. Attempts at candidates no longer hold back the search | 14, 11, 12, 11 | 3.8, 4.1, 3.8, 3.2 s |
| **The same, and answers release withheld hellos (chosen)** | 8, 8, 12, 10 | 3.5, 3.5, 3.7, 3.5 s |

With a burst of 12, traces showed that keepalives to supernodes that died one after another had used it up before the search began.
A refill of 375 or 400 ms failed `DeviceThatBootsBeforeItsLinkSignsInSoonAfterIt`, so a process that has had no answer has a faster refill and a smaller burst.
A floor of 100 ms for retransmissions ([option F](queue-collapse.md#options)) was not tried again.

**Wrong guesses.**

- That a withheld hello can be treated as lost. The remaining ones were unevenly spaced, and a link that came up was noticed late. They now wait for their token.
- That a reconnection may keep the handshakes in progress. They then took the places of the location hint.
- That TCP's copies need no limit of their own. With them, a long silence cost 4 datagrams a second instead of 2.

## Results

`SilentPoolTest`, with 20 supernodes, 10 candidates and 40 clients. Each figure is for one client.

| | Before | Bound of the test, which holds |
|---|---|---|
| Datagrams a second, in 10 s of silence | 32 | 4 |
| The same in 60 s | 41 | 3 |
| Handshakes after a pause of 10 s | 17 | 3 |

A real `storm` of 600 clients, whose eligible peers got SIGSTOP for 10 s. Three seeds of each version ran at the same time, on a busy machine. nftables counted UDP, and each figure is for one client.
The new version also has the other changes since 0.3.

| | 0.3 | With the budget |
|---|---|---|
| Link datagrams and directory requests a second, in the pause | 16.1, 16.1, 15.4 | 3.8, 3.8, 3.8 |
| All datagrams, with calls and the directory's replies | 17.9, 17.4, 15.9 | 5.4, 5.0, 4.3 |
| TCP connections opened in the pause | 4.9, 6.6, 5.0 | 2.9, 2.3, 2.5 |
| Datagrams a second in the next 10 s | 13.2, 12.7, 12.7 | 9.1, 9.4, 8.7 |
| `open` datagrams in those 10 s | 8.8, 7.5, 7.9 | **9.5, 9.7, 9.4** |

The first row leaves out pings, which add 0.1.

**Left.** The last row did not improve. By the code, the client of so small a pool spends its attempts on candidates, and completes each handshake that is answered before three supernodes respond. That was not traced.
A start's seven handshakes were not worked on.

**Cost.** A device whose link comes up late notices it up to 333 ms later. In the eight runs of [the pool's restart](../bugs/pool-restart-fails-one-percent.md), the mean of `time_to_callable_p95` rose from 2.5 to 2.9 s.
An early version raised `orphan_recovery_p99` of `flash-storm` with 4,000 clients from 5.9 and 8.0 s to 7.1 and 13.1 s, with fewer failed calls. That was not measured again.
