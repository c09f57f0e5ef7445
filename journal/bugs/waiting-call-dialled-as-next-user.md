# A waiting `call` was dialled as the next user

Found by a model, as a tester. A `call` that waited for ann's sign-in rang as bob after `sign_in bob`.

**Cause.** The call did not know whose sign-in it waited for.

**Fix.** [The command queue](../decisions/command-order.md) starts a call only when its user is certain, and `sign_in` and
`sign_out` cancel a dial.

**Test.** `CommandOrderTest.CallIsNotDialledAsTheNextUser`.

**Cost.** A `sign_in` cancels a dial even if its password is wrong.
