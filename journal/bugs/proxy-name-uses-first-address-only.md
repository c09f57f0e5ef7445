# A peer never tries the second address of its proxy's name

**Found by** an outside tester, a model. The proxy's name has two addresses, and only the second serves. Every `sign_in` fails for the 60 s observed.

**Cause.** `NetworkWatcher::update_addresses` always takes the first address, and `AddressSelector` probes only the replicas' names.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_peer_tries_the_second_address_of_its_proxy` in `tests/e2e/test_proxy_addresses.py` is expected to fail.
