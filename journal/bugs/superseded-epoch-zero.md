# `superseded` had epoch 0 after a restart

Found by a model, as a tester. A device that was replaced while it was off reported epoch 0.

**Cause.** Only the active session held the epoch.

**Fix.** The session record stores it.

**Test.** `SessionEndTest.DeviceThatWasReplacedWhileOffReportsItsLastEpoch`.

**Cost.** Format 3 of the record, which older programs refuse; formats 1 and 2 open, with epoch 0 until their first
grant. A resume writes the record once more, without waiting, so a kill within that write leaves the previous epoch.
