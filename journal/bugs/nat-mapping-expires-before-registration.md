# A phone behind a default Linux NAT stops ringing 30 s after its registration

**Found by** an outside tester, a model. baresip registers through nftables `masquerade`. A call 40 s later never reaches it, and ends as `rejected` after 32 s.

**Cause.** `Line::registration_lifetime_max` is 120 s, and the gateway sends nothing to a registered phone. Linux keeps the mapping of one brief exchange for 30 s.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_registered_phone_keeps_its_nat_mapping` in `tests/e2e/test_sip_known_issues.py` is expected to fail. It uses no NAT, and checks that the gateway is silent for 30 s of a longer registration.
