# A restored replica overwrote its roster record

**Found by.** A model, as an outside tester.

**Symptom.** A roster got a successor after the backup. The restored replicas started 3 s apart, and password sign-ins were refused for 3 h 35 min, although every
witness answered. `--witness-leases none` was lost in the same way.

**Cause.** Until a formation delivers the loss marker, the client service runs on the backup's store, in the backup's history. After a second it wrote that store's rosters over
`runtime_dir/rosters`. A rolled-back `data_dir` did the same until it had caught up.

**Fix.** A replica writes the record only while it serves: its store is caught up and confirmed, and it is not fenced. A write that fails is now repeated; before, the record stayed outdated until the next roster.

Comparing the two records by history and position was rejected: after an abandoned history with a higher number, the file would never be written again.

**Test.** `test_restored_replica_keeps_its_roster_record_until_it_serves` fails with 0.3.

**Cost.** A replica that lags or is disputed keeps its earlier record meanwhile.
