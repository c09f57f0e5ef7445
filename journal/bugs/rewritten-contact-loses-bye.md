# A phone that rewrote its Contact after a new NAT port got no BYE

**Found by** an outside tester, a model, as a gap in [an earlier fix](sip-bye-goes-to-old-nat-port.md).

**Cause.** The dialog followed only a registration with the same Contact.

**Fix.** It also follows one that removes the registered Contact and adds another.

**Test.** `test_phone_is_reached_after_a_change_of_its_contact_or_port`.
