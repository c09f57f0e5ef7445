# A burst of `sign_in` commands was answered after 21 s

**Found by** an outside tester, a model, which wrote 16,000 to a JSON peer.

**Cause.** Each waits for its predecessor until its deadline. All that were late then started in turn, derived their keys for about 1 ms, and were cancelled by the next.

**Fix.** A late `sign_in` that another directly follows gets `unavailable` without starting, and so without a `sign_in_refused` event. My first version said `cancelled`, which `test_command_order.py` refused: such a command had always timed out. A limit on waiting sign-ins would have refused the newest, which must win.

A burst that alternates `sign_in` with other commands still starts each one.

**Test.** `SignInBurstTest.OnlyTheLastOfTheLateCommandsIsStarted`.
