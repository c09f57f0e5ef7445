# The BYE went to a phone's old NAT port

**Found by** an outside tester, a model. The phone had registered and sent a re-INVITE from its new port.

**Cause.** A dialog's destination was fixed at its start.

**Fix.** It follows the port of a phone's requests in the dialog, and of a registration with the same Contact. The IP never changes, so no third host can be reached.

**Test.** `test_phone_is_reached_after_a_change_of_its_contact_or_port`.
