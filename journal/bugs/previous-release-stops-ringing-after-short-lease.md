# With witnesses of 0.4, a client of 0.3 stops ringing after 7 minutes of an outage

**Not fixed: it is the price of [short leases](../decisions/short-leases.md#old-programs).** Found by an outside tester, a model, on real processes.

## Symptom and cause

From 393 s of an outage, calls to a client of 0.3 failed with `directory_unavailable`. That version rejects the attestation of an extended lease.

## Why it stays

A callee of 0.3 rings on any 13 signatures that it can read. If it could read those of an extended lease, the 16 members that a late retirement leaves could ring a replaced session. A witness cannot
trust a callee's claim of its version, since the request is not authenticated and the supernode could forge it. So either that callee stops after the short lease, or lost witnesses block sign-ins for hours.

The changelog's order of upgrades avoids it: a callee of 0.4 works with witnesses of both versions. `ShortLeaseTest` has the quorums; no test runs the old program.
