# A caller that an imported account had blocked got `unreachable`

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** It got `blocked` only after that account's first sign-in. Nothing rang.

**Cause.** The directory read the block list only of a user with a session row.

**Fix.** It also reads that of an account without one.

**Test.** `TakeoverTest.ImportedBlockListAppliesBeforeTheFirstSignIn` failed before the fix.

**Cost.** One more read for a call to an account that has never signed in.
