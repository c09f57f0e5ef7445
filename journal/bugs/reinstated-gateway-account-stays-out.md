# The gateway took the end of a suspension for a takeover

**Found by** an outside tester, a model, on real processes, in the first version of [dated revocations](sign-out-of-stopped-device-is-undone.md).

A phone asked for a sign-in just after its account's suspension. After the reinstatement, 270 s later, it got `login_order_unknown`.

**Cause.** The suspension counted as a dated login, and the retried command lay within the clocks' drift of it.

**Fix.** A suspension has no date. It refuses every sign-in by itself. That alone did not help, because the gateway's own last login lay within the drift too.
So the gateway dates its sign-in again after each `account_suspended`, which proves that the account has no login.

**Cost.** A `sign_in` from before a suspension that reaches the directory only after its end succeeded, until [a later fix](suspension-admits-earlier-sign-in.md).

**Test.** `SessionEndCauseTest.SignInFromJustAfterALongSuspensionBeganSucceedsAtItsEnd` failed before.
The gateway's part has no test in the project, since it takes over 250 s of real time. The tester's script confirmed it.
