# A peer never tries the second address of its proxy's name

**Found by** an outside tester, a model. The proxy's name has two addresses, and only the second serves. Every `sign_in` fails for the 60 s observed.

**Cause.** `NetworkWatcher::update_addresses` always takes the first address, and `AddressSelector` probes only the replicas' names.

**Fix.** While the directory is silent, the peer moves to the name's next address if its last tunnel got no response, and none has got one for 10 s. So a proxy that is only slow for a dead replica is kept.

**Test.** `test_peer_tries_the_second_address_of_its_proxy`.
