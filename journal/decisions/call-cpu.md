# The servers' CPU time for a call

**Problem.** At ff8d915e a direct call cost the servers 176 µs and a relayed one 248, against Kamailio's 190. The targets were half of Kamailio's, and under Kamailio's.
**Both are missed**: [the results](../../docs/performance.md#results) are 144 and 224 µs against 191.

Timed runs are of `python3 -m bench --paths call_setup --runs 1 --seconds 3`, alternately, on otherwise idle 32-core AMD EPYC virtual machines. Profiles are from
a busy one, without hardware counters, so only their shares count. Most had one replica and one supernode on a core, and peers that skipped public-key work.

## Where the time goes

| One call at ff8d915e | Direct | Relayed |
|---|---|---|
| Datagrams into supernodes, each with one out | 5.2 | 10.4 |
| Permits, each a datagram in and out, and a command that three replicas apply | 2 | 2 |
| Log entries, at 15 ms ticks. Each is a store commit at every replica | 1 for 210 calls | 1 for 160 |
| Supernodes; replicas; etcd, in µs | 83; 61; 16 | 151; 79; 25 |

- **The kernel has 75% of a supernode's profile**, about 11 µs for a datagram in and out. The roofline's 5.65 µs are of a socket that is warm in the cache. On loopback a send includes the delivery to one of 4,800 sockets.
  Its own code has 14%, mostly cache misses, and libsodium 6%. It woke once for about 20 datagrams. Servers verify no signature.
- **The log's fixed cost is 0.7 core**, measured at 1,500 resumes a second: etcd 0.27, front ends 0.11, peer forwarders 0.09, gRPC's server threads 0.06, and applying 0.05.
  It switched threads about 9,000 times a second. At the benchmark's rates that is 40 to 60 µs of a call.
- A front end spends half its time in the kernel. Its largest function was the lookup of session rows, with 2% of a call.

## Attempts

| Change | Direct, µs | Relayed, µs | p99 of a relayed call, ms |
|---|---|---|---|
| Only the two small changes below | 176, 179, 194 | 287, 270, 260 | 101, 143, 96 |
| **With the answer check** | 176, 146, 160 | 315, 199, 230 | 174, 140, 143 |
| And `batch_interval_ms = 30` (rejected) | 140, 141, 132 | 232, 236, 237 | 138, 138, 143 |

**The answer check** ("Let a busy replica check an answer without the log"; [the rule](../../docs/permits.md#the-answer)). The caller's acceptance already confirmed an answer after 0.7 s, whatever the directory did.
So a reply from a state that may be outdated can end that wait without weakening the rule. `models/answers.pml` was extended first: `CHECK_ONLY` and `DATED_CHECK` fail.

- Permits fell from 2 to 1.2 for each call, in one run on the busy machine. The callee connects a tick sooner.
- **Most of the gain is the closed loop's.** A call waits for one tick instead of two, so 16,000 calls a second share the fixed cost, not 13,000. A call that rings for 10 s
  saves one of about eight commands, and only at a replica with over ten permits a second.
- It costs a second request if the acceptance is over 0.1 s late. Saturated supernodes cause that: a relayed call sends 12.6 datagrams instead of 12.4, and its p99 rises.
- If both ends are paused with their clocks, a replica can check an answer within 0.1 s of a takeover that it has not applied. It must also have applied the last permit a second late, or have just started.
  A pause of both ends was already outside the promise.
- In simulated `pool-loss` and `flash-storm` (2,000 clients, 100 calls of 2 s a user-hour, seeds 71-73), 0.06, 0.10, 0.08% and 0.21, 0.29, 0.09% of the calls failed.
  Without the check it was 0.10, 0.08, 0.21% and 0.09, 0.46, 0.09%. No promise broke.
- `AnswerCheckTest.AcceptedAnswerTakesNoLogCommand` fails without it.

**Ticks of 30 ms** would take 19 µs from a direct call, and add 7.5 ms to the mean ring and sign-in. They reach neither target.

**Two small changes** were not visible in timed runs. "Pack the fields and payloads of a UDP batch, and search reservations once" lowered a supernode's ratio of user to kernel time
from 0.54 to 0.52, in one run each. "Prefetch the session rows of permits" can gain at most the lookup's 2%, and was not timed alone.

| Not built | Why |
|---|---|
| Huge pages for the heaps (tried by environment variables) | That ratio fell to 0.49, or 2% of a supernode's time, for more memory on users' machines |
| Ring permits from a lease | A takeover or a block would have to hear from every replica, or wait for the lease of a dead one |
| Fewer system calls in the peer forwarder. It reads the snapshot directory for each Raft message | An estimated 1 µs of a call, in a guard of durability |
| UDP segmentation offload | An estimated 2% of a relayed call |
| One state for the ring and the answer, and one echo for both | Four datagrams of a relayed call, but only if it is answered at once |

## What stands in the way

A direct call's supernodes take 77 µs, of which 58 are the kernel's. With the log's fixed 40 µs that exceeds the target of 95 before any of Cedarline's code runs.
A relayed call's take 140, of which 105 are the kernel's, and the fixed cost is 54. Either target needs fewer datagrams, or a cheaper log than etcd behind gRPC.

## All runs against ff8d915e

| Machine | Kamailio | Direct: ff8d915e; after | Relayed: ff8d915e; after |
|---|---|---|---|
| First | 178 to 231 | 162, 177, 184; 147, 151, 156 | 232, 259, 264; 257, 250, 256 |
| Second, with the rest of 0.4 | 185 to 215 | 146, 160, 164; 151, 144, 141 | 230, 255, 269; 245, 220, 224 |

A direct call gains 10 to 15%. A relayed call gains 12% on one machine and nothing on the other, so that gain is not shown.
