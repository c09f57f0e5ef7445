# After a restore, a repeated login reported `superseded`

Found by a model, as a tester. No other device existed.

**Cause.** The device recognized its own login by the next epoch, but the first grant after a restore is above the floor.

**Fix.** It compares its grant with the epoch in the notice. The directory's refusal of a request names no epoch, which needed
[another fix](false-superseded-after-restore.md).

**Test.** `SessionEndTest.RepeatedSignInAfterARestoreReportsNoOtherDevice` failed without the fix. The tester's script holds.

**Cost.** None.
