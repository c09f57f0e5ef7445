# A client whose primary restarted was briefly shown offline

**Found by** a model, from one failure of `tests/e2e/test_supernode_restart.py`. A loop of its steps showed a user as `offline` for
about 1 s after 2 of about 80 restarts, each time until 16.6 s after the previous restart.

**Cause.** One response tells a client that its attachment was lost, and admits it again. It broadcasts both changes, but `IndexConnection`
looked at the attachments only afterwards, and saw no difference. It so noticed the restart at its next poll, 16.5 s after the last Check. Until then it
received no presence, and did not replace its record, which lapses after 15 to 20 s. The simulated devices had left a round trip between the two changes.

**Fix.** The removal of the server makes that poll due at once. If the server stays removed, the client selects another first, as before.

**Test.** `RestartTest.ClientsThatAreReadmittedWithoutAGapStayOnline` failed before, for all three pool sizes. On real processes, the clients of a
restarted supernode saw a contact's change after 11.8 to 15.6 s before, and after 0.7 to 3.0 s with the fix (two restarts each).

**Cost.** The clients of a restarted supernode subscribe as they attach again, and no longer spread over 16.5 s.
