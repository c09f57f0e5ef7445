# An invisible user showed as online on a shared device

Found by a model, as a tester. Another user set a presence on the device, and the first was online at her next
sign-in.

**Cause.** The record held one user. Any choice also replaced a damaged record, which had meant `invisible`.

**Fix.** `ChosenPresence` keeps the choices of 100 users, and drops visible ones first. After damage, or after it
has had to drop an invisible one, users without a choice are invisible.

**Test.** `ChosenPresenceTest`, which also opens a record of ff51f76.

**Cost.** Two compatible fields in the record.
