# A list write that committed late left presence wrong

Found by a model, as a tester. A `block_user` with `outcome_unknown` committed 40 s later. The client kept its old
presence key, so the blocked user saw its presence and others did not.

**Cause.** The write stayed valid until a later one used a higher number, and the client reread its list for only 20
s.

**Fix.** After an unknown outcome, `RequestQueue` sends an empty write until one is acknowledged. Every read and write
of the account waits for that, so the read that follows is final.

**Test.** `WriteOutcomeTest.DelayedCopyCannotCommitOnceTheDirectoryIsReachable`.

**Cost.** One write for each unknown outcome, repeated with a back-off of up to 16 s. Until it succeeds, later
commands fail with `unavailable`.
