# A replica without the activated keys reported that it served

**Found by.** A model, from reading the code. Each symptom was then reproduced on real processes.

**Symptom.**

1. A replica that had missed `begin` said `serving` after `activate`, although it could decrypt no request of a client with
   the new configuration. Nothing reported a missed step before `finish`.
2. One replica loaded rotated files, and was restarted with the earlier ones. All others said `retired keys` until their own restart.
3. A replica without a store reported no keys, so outdated replicas beside it served with retired ones. Supernodes refuse such tickets.
4. After a `rotate-keys` that was killed once it had written the key file, `sign-network` listed only `network.toml`.

**Cause.** `RetiredKeyFilter` asked only whether the newest configuration had its current generation, and not the reverse. It kept
one maximum over all reports. Only the client service reported keys. `sign_network` listed only what that run had written.

**Fix.** A replica also redirects if it lacks the newest current generation. The filter keeps each replica's last report, through that
replica's absence and its own service's restarts, and ignores another network's. A replica reports its keys from its start.
Any lower serial shows in `/health`, in the gauge `needs_files` with its alert, and in `status`, which also compares with its
own network file. `sign-network` lists the key file of every network that has rotated.

Forgetting the report of an absent replica would have been simpler, but its crash would then reinstate leaked keys.

The first version wrote the keys into the store's status every 100 ms. A replica without a store resets that status every 10 ms, so
most polls missed them, and its test failed in 3 of 9 runs. They are now a separate field.

A [later fix](restart-reinstates-retired-keys.md) keeps the reports across a restart of the replica.

**Test.** In `test_key_files.py`, these failed before the fix: `test_replica_that_missed_begin_is_reported_and_stops_at_activate`,
`test_withdrawn_files_retire_no_key`, `test_replica_without_a_store_reports_its_keys` and
`test_signing_lists_the_key_file_of_an_interrupted_rotation_step`. `RetiredKeyFilterTest` is new.

**Cost.** Five bytes in the reply to `status`, and two fields in the replicas' status. A replica that has missed `begin` stops serving
at `activate`, and no longer at `finish`.
