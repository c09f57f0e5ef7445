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

That request was sent for 4.5 s only, and a full disk kept bob's record for good. Now the sign-out is repeated while the disk
may hold that record, and a write that fails outright erases it, which needs no space. `IsRevokedOnceTheNetworkReturns` and
`IsErasedFromAFullDiskAlthoughTheNetworkIsDown` failed before. Both are simulated.

If only syncs were slow, the next write still waited behind them. A cancellation now withdraws the record: a write that has not renamed it fails, which keeps the
previous session, and otherwise a second thread unlinks it. No rename starts meanwhile, so a later record is safe.
`test_cancelled_sign_in_is_not_resumed_after_a_kill_on_a_slow_disk` failed before, on real processes with syncs of 3 s. It costs one short thread for each such cancellation.

A kill between that unlink and the next write's rename then lost the previous user's session, as a tester saw in 2 of 10 runs. The thread now also writes the
previous record in place, without a sync. It unlinks first, so the cancelled record goes as early as before. `SessionThatIsWithdrawnAfterItsRenameIsReplacedWithoutASync` failed before.
On real processes with syncs of 3 s and a kill 1 s after the cancellation, the next start had no user before, and resumed the previous one after. A kill
before the thread's write, a power loss before the next sync, or a disk that stays full still costs that user a password sign-in.

**Open, without a fix**, if neither the disk nor the directory takes a change between the cancellation and the kill:
`ExpectedFailureIsNotResumedAlthoughTheNetworkWasDownToo`. Take the last change, to disk or directory, that a sign-in needs before its `ok`.
In one run it is confirmed in time, the reply is `ok`, and the peer is killed. In another it takes effect but its confirmation is late,
the sign-in is cancelled, and the peer is killed. Disk and directory are then equal in both runs, and the first must resume. So does the second.
A further confirming write only becomes that last change. That leaves a read-only disk, one that stalls unlinks too, and a power loss.

## Outcome

Fixed by [storing a sign-in in two steps](../decisions/two-step-enrollment.md). `IsNotResumedAlthoughTheNetworkWasDownToo` was the expected failure, and passes.
The proof above still holds, and chooses between two errors: either the cancelled run resumes, or the acknowledged one does not. The second is now taken, and is a limit:
`KillAfterASignInThatOutranItsDiskDoesNotResumeThePreviousUser`.

`SignOutFailsWhileTheDiskMayHoldItsRecord` required `storage_failure` because that record could resume. `SignOutSurvivesAnImmediateKill` replaces it.
