# Witnesses that restarted at a new address counted as absent

**Fixed** (`AbsentMemberTest.MembersThatRestartAsClientsAtNewAddressesAcknowledge`, `MembersWithoutASessionAcknowledgeFromNewAddresses`). Found by an outside tester, a model, on real processes.

## Symptom

14 of 31 members restarted with their state at new IP addresses, and the role `client`. All ran and were signed in, yet password sign-ins were refused for the whole 180 s.

## Cause

Replicas learnt an address only from a role report with the witness key. The first report after a start precedes the reachability test, and so has no key. A client reported its key
only at its next regular report, after 30 minutes.

## Fix

Every role reports a changed offer at once. That alone fixes the tester's case, but a role report needs a session and a reachable address, and a fence needs neither. So a member without
directives now asks every replica for them, in a datagram that its key signs. This also covers a member that is signed out, is behind a NAT, or moves during a `restore`.

A notice has no nonce, and its source can be forged. So it moves only a member that is not answering, the source is dropped after 10 s without an answer, and it gets no table. A member that
stays without a matching role report for 2 minutes is replaced, because supernodes cannot reach it.

## Cost

One more role report for each reachable peer that starts as a client. While the directory is away, each member sends 100 bytes to each replica every 16 s. A replica checks at most 400 notices a second.

Rejected: passing the members' signed address changes from supernodes to the directory. A member without a session cannot send those either.
