# Writes after `sign_in bob` changed the previous user's account

Found by a model, as a tester. With ann signed in, overlapping `sign_in bob`, `update_profile` and `add_contact` all
replied `ok`, and changed ann. So did `set_presence`, `change_password` and `call`.

**Cause.** A command used whichever session was active when it arrived.

**Fix.** [The command queue](../decisions/command-order.md) holds it until the preceding sign-in has ended, and fails it if that
was refused.

**Test.** `CommandOrderTest.CommandsAfterASignInBelongToItsUser`,
`CommandsAfterARefusedSignInDoNotReachThePreviousUser`, `CommandWaitsForTheRetriesOfASignIn`, and the sequential
models.

**Cost.** That of the queue.
