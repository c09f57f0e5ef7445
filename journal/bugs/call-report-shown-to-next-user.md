# The next user of a device read the previous user's call reports

**Found by** an outside tester, a model, on real processes. After a takeover during a dial, `get_call_report` showed that dial to the next user. Once the next user was replaced too, it showed every earlier call.

**Cause.** Each report had its own user, and was shown if that user or the device's was empty. A dial's user was read at its reply, when the takeover had erased the name. Another user's sign-in only hid the reports.

**Fix.** The recorder has one owner, which outlasts a takeover, and a change of the owner erases every report. On a device without a user, a `sign_in` under another name is such a change even if it is refused.
Erasing at the takeover would be simpler, but the user then could not look up the call that the takeover had ended.

**Cost.** A user who returns to a shared device no longer finds its earlier reports.

**Tests.** `CallRecorderTest.NextUserGetsNoReportOfADialThatATakeoverEnded`, `NextUserGetsNoReportAfterItsOwnSessionHasEnded`.
