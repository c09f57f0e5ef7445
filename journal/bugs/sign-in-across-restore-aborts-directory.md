# A sign-in that spanned a restore aborted every replica

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A challenge of an account that the backup lacked still granted a session. Its first write aborted every
replica, at every start. If the name had been registered again, the old password opened the new account.

**Cause.** A challenge never expired, and a missing row matched its generation 0. Reads and writes asserted that a
session has an account.

**Fix.** The challenge and its tag carry the epoch floor; under another floor the client is sent for a new one. For
stores that already hold such a session, its writes [change nothing](nested-role-report-stops-directory.md), its
requests get `unknown_user`, and the creation of an account of that name ends it. A flag in the new command asks for
that, so old logs replay as before.

**Test.** `RestoreTest.ChallengeOfALostAccount*` and `InvalidEntryTest.*SessionWithoutAccount*` failed or aborted before
the fix.

**Cost.** One more round trip for such a sign-in. The tag differs from that of ff51f76, so the upgrade stops all
replicas.
