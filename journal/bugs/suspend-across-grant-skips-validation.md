# A device that was suspended during its grant missed its replacement

Found by a model, as a tester, in the fix of [an earlier bug](late-link-after-suspend-loses-notice.md). A resuming device was suspended
for 3.8 s while its grant was in transit. Its user signed in elsewhere, and the supernodes restarted. It then stayed signed in and callable.

**Cause.** The silence was measured from the grant's arrival, and the restarted supernodes were the session's first attachments, so
no holder of notices counted as lost.

**Fix.** A session is validated if it starts over 3 s after the transmission that its grant answers.

**Test.** `NoticeContinuityTest.DeviceThatIsSuspendedDuringItsGrantLearnsOfItsReplacement`. Its 12 seeds with a resume failed without the
fix. Its 12 seeds with a password passed before too.

**Cost.** One validation after each such grant.

**Run.** The tester's script prints `holds`.
