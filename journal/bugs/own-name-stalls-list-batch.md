# The user's own name failed a whole batch of list changes

Found by a model, as a tester. `sign_in ann`, `add_contact bob`, `add_contact ann` ended with `outcome_unknown` for
both changes.

**Cause.** The name was compared with the stored user's, which was still empty. The directory drops an invalid batch.

**Fix.** [The command queue](../decisions/command-order.md) starts the change, and so the check, after the sign-in. The same holds
for `call`.

**Test.** `CommandOrderTest.OwnNameFailsOnlyItsOwnChange`.

**Cost.** That of the queue.
