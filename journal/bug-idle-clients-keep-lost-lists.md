# After a restore, idle clients show presence by their lost lists (open)

**Found by.** Two models, as testers of the fixes, on the unchanged programs.

**Symptom.** In 6 of 144 checks, presence still followed the lost contact lists over 60 s after a restore. A list read
repaired it.

**Cause.** A running client learns of a loss only from a reply about a list or a key.

**Fix.** None has been tried.

**Test.** `PresenceKeyTest.ExpectedFailureIdleClientsNoticeAContactThatARestoreHasLost`.
