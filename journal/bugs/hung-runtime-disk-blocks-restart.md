# A hung `runtime_dir` blocked every restart of the other replicas

**Found by.** A model, as an outside tester.

**Symptom.** One of four replicas had its `runtime_dir` on a frozen volume. The second restart of the other three waited for it without end, and `recover --without` refused because it was running.

**Cause.** Its member thread blocked while it replaced etcd's sockets. `DiskProbe` probed only `data_dir`, so the replica kept answering status requests without an offer, and a formation needs each participant that answers.

**Fix.** The probe also syncs a timestamp of `runtime_dir`. After 10 s the replica is `blocked`, and the others remove it.

**Options.** A timeout for each step of the member thread would cover any blocked call, but restoring a seed may rightly take minutes.

**Cost.** One more directory sync every 2 s. A replica whose `runtime_dir` hangs is removed even while its running member could go on.

**Test.** `test_replica_whose_disk_hangs_is_removed[../run]`.
