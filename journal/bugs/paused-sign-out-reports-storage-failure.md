# A `sign_out` that waited through a pause failed with `storage_failure`

**Found by.** A model, as a tester, in a random history. It is a regression of [the order of commands](../decisions/command-order.md).

**Symptom.** A peer was stopped for 6 s while its `sign_out` waited for an earlier command. The disk was sound.

**Cause.** The command started after its deadline, so neither the erasure nor the revocation had any time.

**Fix.** A `sign_out` that has waited for over 5 s, which takes a pause, gets 0.25 s for the erasure, as one that has waited for 4.5 s does.
My first fix gave it a whole timeout. A second tester then saw a reply after 8.9 s of running time, with a short pause and no directory.

**Test.** `SignOutThatWaitedThroughAPauseSucceeds` failed before the fix, and `ShortPauseDelaysASignOutOnlyByItsDuration` with the first one.

**Cost.** None.
