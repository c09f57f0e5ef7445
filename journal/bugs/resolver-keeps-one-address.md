# Only the first address of a host name was used

**Found by** a model. A replica whose name also had a dead address was unreachable for whoever got that one first.

**Cause.** The resolver kept its first address for as long as DNS listed it, and ignored changes of the others.

**Fix.** It keeps up to 16. A peer sends a status request to each, and moves only if another answers and its own has not 250 ms later. `status` asks all.
A replica moves to the next address of a silent replica every 5 s.

Rotating on silence in the peer too was rejected. A command has 5 s, so three dead addresses would need a step of 1 s, which abandons a working address with a long round trip.

**Test.** `test_addresses.py`, `replica_name_with_dead_addresses`.
