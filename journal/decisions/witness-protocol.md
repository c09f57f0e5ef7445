# The witness protocol

[The model](witness-model.md) fixes the rules. This entry records how they became messages and files. The manual is [docs/witnesses.md](../../docs/witnesses.md).

## Who starts an exchange with the directory

| Option | For | Against |
|---|---|---|
| The witness pulls tables and leases, and the directory pushes fences (sketched, not built) | Replicas keep no state for a download | Five message types; the witness needs timers, the replicas' addresses and its own failover |
| **The directory pushes everything, and the witness answers** | Two message types, no timer on the witness, and each replica sees each member's health | A new history must find old rosters by other means |

## A roster in one datagram

31 keys with tagged addresses take 1,209 bytes. Keys without addresses fit, but then a roster is two signed documents, which every store and
exchange must keep together. So a roster lists 16-byte hashes of the keys (810 bytes), and each attestation carries its key. That costs a witness
32 of its 136 bytes for each answer. A roster with 13 attestations takes two datagrams either way. IPv6 addresses will not fit this layout.

## Refusals

The draft lets one directory-signed floor veto, and the model lets one signed ticket. Both need a stored signature for each user (64 to 358 bytes, against 12),
and make the answer larger than the request, so every request would be padded to that size. Three refusals would be proof under the fault model,
but then three hostile members could end every session of a shard. So a refusal needs 13, like a grant. A finished fence leaves 21.

Requests for a ring name epochs, not tickets: two tickets would raise a supernode's cost from 8 kB to 50 kB for each permit. Only a confirmation carries a ticket, so only that raises a process counter.

## Storage

A state directory replaces whole records. Rewriting 6 MB for each fence is out of the question, and an append log would be a second storage interface
with its own torn writes. So there are two records: a snapshot, and the changes since, of at most 2,048 users. A fence writes under 200 bytes after a snapshot, and 80 kB at most.

Two traps, each with a test that fails without its rule:

- A snapshot whose write reports a failure may still land, and would then hide later changes. So nothing else is written until a snapshot succeeds.
- Until the changes name the new snapshot, its loss goes unnoticed. So nothing is acknowledged between the two writes.

A lease is not kept across a restart of the process, although the model allows it within one boot. The patch reboots machines, so it would gain nothing there.

## Traffic

The target is 50 kbit/s on average. The draft's 33 kbit/s assumed one permit for each call, but `answer` needs a fresh one. `scenarios/cases/witness-traffic.toml` has 13.9 calls a second
in one shard, and its witnesses sent 25.5 kbit/s over the run, or 28 during the outage. With many shards a call asks two rosters, so a shard of 100,000 users would take 56.

| Option | kbit/s in an outage (calculated) | Cost |
|---|---|---|
| Supernodes cache members' keys, and answers omit them | 43 to 50 | A second answer format, and a cache that is cold when an outage begins |
| The first round asks 24 members | 43 | With 70% rebooted, some percent of rings need a second round |
| **Shards split at 80,000** | 45 | None at 8M or 30M online: halving gives 128 and 512 shards with either limit |

Storms exceed the average for their duration, mostly through confirmations. Single runs during development gave means of 3 (`long-outage`), 15 (`shared-patch`),
39 (`slow-replica-links`), 25 to 80 (`pool-loss-without-quorum`) and 78 to 213 kbit/s (`flash-storm`, in which confirmations run at their rate limit).

A plain token bucket wasted that limit. At five times the rate, two witnesses had only 21% of their answers in common, so nobody got 13. The nonce now sets
a request's share of the burst, and they have over 80% in common.

## Rule by rule

Each of 34 one-line changes of the sources, most named after a variant of the model, was built once and failed `witness_test`, `witness_protocol_test` or `supernode_roster_test`.
