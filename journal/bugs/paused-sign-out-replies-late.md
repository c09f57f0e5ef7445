# A short pause made a `sign_out` reply after 8.9 s

Found by a model, as a tester. It was a regression of [the fix for a paused `sign_out`](paused-sign-out-reports-storage-failure.md), whose
entry has the cause and the correction.

**Test.** `ShortPauseDelaysASignOutOnlyByItsDuration` failed before the correction.
