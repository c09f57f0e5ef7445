# A call from behind a port-443 firewall to a relay-only user had no audio

Found by a model, as a tester of [the fix](caller-learns-callee-address.md) that caused it. With 3 of 32 supernodes on port 443,
7 of 10 calls connected, carried no frame, and ended after 20 s.

**Cause.** Such a callee reserves both relays, and chose them from its cache of 16 supernodes. It also rang without any path.

**Fix.** While a TCP caller has reached no relay on another port, and the callee lacks a working relay, it draws samples from the
directory and keeps their supernodes on port 443 (`HttpsRelayFinder`). Once a relay-only callee has heard from the caller through a
router, it rings only with a media path. A caller that reaches none of its relays gets `unreachable`.

The callee still uses no address or port that the caller names: a rare port would select the caller's own supernode.

**Tests.** `FilteredCallerTest.CalleeAsksTheDirectoryForARelayOnPort443` and `CallWithoutAReachableRelayFailsWithoutARing` failed without
the fix. In the tester's script, all 10 calls have audio.

**Cost.** Up to 12 writes to the directory's log for such a call, and one every 5 s while it has no standby. A caller that runs one of
k supernodes on port 443 is chosen with a probability of about 2/k, and then learns the callee's address. The call fails, cleanly,
if the firewall allows only another port, and often if only a few percent of the pool are on port 443.
