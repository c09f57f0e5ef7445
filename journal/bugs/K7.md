# A store that differed from the majority's answered clients (partly open)

**Found by.** A model, by reading. I reproduced it on real processes.

**Symptom.** A replica that started with a store that lacked one account answered `unknown_user` for up to 5 s.

**Cause.** It served as soon as it had applied the log, and digests were compared only every 5 s.

**Fix.** A replica that has opened a store requests a comparison itself, and redirects its clients until a majority has
its digest. If no replica reports another digest within 1 s and four round trips, it serves anyway: waiting would turn
one lost store beside one stopped replica into an outage, and the store that is then downloaded confirms nothing.

Two cases remain. A store with right checksums and wrong contents answers while no other store is there to compare. And
one that comes to differ while its replica runs, as through faulty memory, answers until the next comparison. Closing
that needs a second replica's confirmation of every answer, which I did not build.

**Test.** The first two tests of `test_store_confirmation.py` failed before the fix. `test_last_store_answers_no_client_if_it_differs` is expected to fail.

**Cost.** A replica serves about 0.2 s later after it opens a store, or 1 s later if no majority reports. Two opened
stores that differ wait for the third.

## Outcome

[Certificates](../decisions/certified-stores.md) replaced the timeout. A store that was changed outside the log does not open, even if it is the last: `test_last_store_answers_no_client_if_it_is_uncertified`.
A wrongly applied entry stays open until the next comparison; `test_last_store_answers_no_client_after_a_wrongly_applied_entry` is expected to fail.
