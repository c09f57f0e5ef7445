# A phone behind a default Linux NAT stops ringing 30 s after its registration

**Found by** an outside tester, a model. baresip registers through nftables `masquerade`. A call 40 s later never reaches it, and ends as `rejected` after 32 s.

**Cause.** `Line::registration_lifetime_max` is 120 s, and the gateway sends nothing to a registered phone. Linux keeps the mapping of one brief exchange for 30 s.

**Fix.** The gateway sends a registered phone one OPTIONS every 20 s, without a transaction. Unlike an empty line, it draws a response, which also refreshes a NAT that counts only outgoing packets.

**Cost.** Two datagrams for each phone every 20 s.

**Test.** `test_registered_phone_keeps_its_nat_mapping`.
