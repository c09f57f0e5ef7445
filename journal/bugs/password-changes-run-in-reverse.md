# Password changes ran in reverse order

Found by a model, as a tester. Of two chained `change_password` commands the second ran first, and got
`wrong_password`. A `sign_in` overtook its `create_account`.

**Cause.** A command took its position only after its hashes, and the hasher runs its newest job first.

**Fix.** `PasswordChange` takes its position in the request queue on arrival, and hashes at its head. [The command
queue](../decisions/command-order.md) orders the other commands.

**Test.** `CommandOrderTest.CommandsThatHashAPasswordKeepTheirOrder`.

**Cost.** Later account commands wait for the two hashes.
