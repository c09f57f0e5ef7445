# The witness protocol

[The model](witness-model.md) fixes the rules. This entry records how they became messages and files. The manual is [docs/witnesses.md](../docs/witnesses.md).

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

## Rule by rule

Each of 34 one-line changes of the sources, most named after a variant of the model, was built once and failed `witness_test`, `witness_protocol_test` or `supernode_roster_test`.
