# A refused sign-in replaced the stored session

Found by a model, as a tester. On a slow disk `sign_in bob` got `storage_failure`, and was then cancelled. The next
start resumed as bob.

**Cause.** The write continued after its deadline, so memory and disk differed.

**Fix.** `DeviceStore` keeps the new record as an enrollment. A cancellation, a final refusal or the shutdown abandons
it, which writes the previous record again, until that succeeds. A repeated command keeps it, so that it finds the write finished.

**Test.** `SessionEndTest.RefusedSignInDoesNotReplaceTheStoredSession` and
`ShutdownKeepsTheSessionThatAnUnfinishedSignInWouldReplace`.

A kill before the second write ended still started as bob. So a cancellation now also signs the grant out at the
directory. `CancelledSignInTest.IsNotResumedFromASlowDisk` and `IsNotResumedFromAFullDisk` failed without that.

**Open.** If the directory is unreachable too, nothing can record the cancellation before the kill:
`ExpectedFailureIsNotResumedAlthoughTheNetworkWasDownToo`. A second, confirming write would only move that window.
