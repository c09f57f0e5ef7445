# Measuring calls in production

## Problem

`call_failure_rate` existed only in the harness. With every supernode unreachable from clients, the
supernodes still reported to the directory, so the pool looked healthy and no alert fired while every call
failed. Only clients see that outage.

## Which failures are the system's

The checker knows which machines run. A caller does not: a crashed callee, an orphaned one and one that
waits for a sign-in slot are all silent.

| Option | Result |
|---|---|
| Count every call that does not ring | Rejected by reasoning: calls to offline users would dominate a 1% target |
| Count it if the index lists the callee | 15 to 18 more failures in about 700 calls of the restart below, in which the checker found none |
| Count only what the caller can attribute | Chosen. The rest is exported as `unanswered` |

The callee's side fills the gap: clients report their time to callable, and their time without a responsive
supernode. The second needs no calls, so it also alerts in an idle network. It counts only if the client is
still unattached when a replica receives the report, so a closed laptop adds at most one period.

Two wrong guesses:

- "A client without supernodes has an empty attachment list." Silent attachments stay listed until they are
  replaced, so `is_callable` asks for one that is not overdue.
- "A late ring is always the system's failure." The first version exported 9 failures in 689 calls (1.3%)
  where the checker found 0 in 615; 7 were late rings. A callee that is down at the dial can return in time
  to ring. The caller sees that, because the replying epoch is above that of its first location hint. With
  that rule alone, the same run exported no late ring and 0.3%.

## Transport

A report is a session request, but does not go through `DirectoryClient`. That would retransmit it to other
replicas, which would count it twice and add load just when it is shed. Its reply, which waits for no commit,
would also enter the round-trip estimates and the choice of replica that permits depend on. The reporter sends
one datagram, keeps its samples until an acknowledgement, and backs off. A lost acknowledgement counts its
calls twice, whatever their outcome.

The sample is of processes, with probability 250 over the pool's size, so the load does not grow with the
network: by calculation, about 1,000 reports a second, and 3,300 in an outage. Clients that sign in while the
pool is empty all join the sample, until an acknowledgement shows a larger pool; the limit of each replica
bounds that case. A saturated replica accepts nothing, so the call alerts are blind while all are saturated.
The probe covers that time, and a directory outage.

## Agreement with the checker

`cedarline storm` on real processes, with `--probe-sample 0`: `scenarios/demo.toml` with 600 clients, 80 s, 60
calls of 4 s per user and hour, and its restart at 20 s with `supernode_fraction = 0.66`. One run each, on a
loaded machine. The exported figures are the replicas' counters at the last scrape. They include calls that
the checker excludes.

| Run | Policy | Checker | Exported |
|---|---|---|---|
| Restart | default | 0 of 617 | 2 of 684, 0.3% |
| Restart | naive | 0 of 619 | 3 of 692, 0.4% |
| Restart, and all replicas paused for 10 s at 45 s | default | 64 of 615, 10.4% | 62 of 676, 9.2% |
| The same | naive | 61 of 617, 9.9% | 65 of 686, 9.5% |

Two earlier runs with 800 clients were invalid, because the load generator fell behind. They also had the
harness's own probe calls, which clients report like any other: 17% exported against 5% in one.

The naive policy does not collapse at this size. A storm whose failures are mostly orphaned callees is
therefore not measured; there, the exported rate must be the lower one.

## Cost

`simulate scenarios/demo.toml` with 4,000 clients and 60 s, seeds 1 to 3:

| Reports | `call_failure_rate` | `ring_latency_p99` | `directory_amplification` | CPU seconds |
|---|---|---|---|---|
| Off | 0.17%, 0, 0.09% | 1.33, 1.17, 1.44 s | 1.20, 1.19, 1.26 | 23.9, 22.2, 22.5 |
| On | 0, 0, 0 | 1.32, 1.40, 1.30 s | 1.14, 1.14, 1.12 | 23.4, 22.3, 22.3 |

Reports shift the random sequence, so the rows are different histories. They show no cost, and no gain is
claimed.

## Time to alert

`tests/e2e/measure_alerts.py`, with a real Prometheus that scrapes and evaluates every 15 s; one run each:

| Every supernode is | `ClientsUnattached` | `ProbeCallsFailing` | `CallsFailing` | `NoSupernodes` |
|---|---|---|---|---|
| Dead | 31 s | 31 s | 46 s | 57 s |
| Unreachable from clients | 37 s | 37 s | 51 s | does not fire |
