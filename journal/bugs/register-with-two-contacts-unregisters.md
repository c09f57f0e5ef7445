# A REGISTER that replaced its Contact left the phone offline

**Found by** an outside tester, a model. It removed the old Contact and added a new one.

**Cause.** Only the first Contact was read.

**Fix.** All are read, and the first addition outranks the removals.

**Test.** `test_phone_is_reached_after_a_change_of_its_contact_or_port`.
