# A `sign_in` from before a suspension was granted after the reinstatement

**Found by** a tester, a model, on real processes. A device without a path to the directory gets `sign_in`. The operator suspends and reinstates the account, and the retry then succeeds.

**Cause.** A suspension [had no date](reinstated-gateway-account-stays-out.md), because a dated one refused later commands that lay within the clocks' drift of it.

**Fix.** It is dated, and marked as a suspension. Such a date refuses only a command that is provably earlier. Where the order is unknown the command is granted, because the suspension has left no login to displace.

**Cost.** One field of the log, and one byte of the stored login.

**Tests.** `SessionEndCauseTest.SignInFromBeforeASuspensionIsRefusedAfterItsEnd`. `SignInFromJustAfterALongSuspensionBeganSucceedsAtItsEnd` guards the other side.
