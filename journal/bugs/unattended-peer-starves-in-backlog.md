# A repeated `create_account` lost its retry slot

**Found by** a tester, a model: a new supernode waited over 120 s behind a backlog of 8 s.

**Cause.** Only `sign_in` kept the admission token of a refusal. Each repetition of a creation was a newcomer, and booked another slot.

**Fix.** The peer keeps the token, and the key that it is bound to, for the next creation or reset with the same arguments. The unattended peer still waits twice: for its creation, and for its sign-in.

**Test.** `AccountCreationTest.RepetitionUsesTheSlotOfItsRefusal`, which failed without the fix.
