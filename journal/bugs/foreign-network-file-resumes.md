# With another network's file, a device reported `signed_in` and was not callable

**Found by** an outside tester, a model, on real processes of version 0.3.

The other network's directory was down. The device resumed in its own network through its cached supernodes, and rejected that network's tickets.

## Cause

The `session` record named no network.

## Fix

[The start fails](foreign-network-file-erases-session.md), and names the mismatch.

**Cost.** See there.

## Tests

`ForeignNetworkTest.RefusesASession` failed before.
