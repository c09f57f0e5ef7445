# No fault test dropped unsynced writes or reordered packets

**Found by.** A model, by reading.

**Symptom.** A missing sync in etcd or a peer, or a dependence on the order of packets, would have passed every test on
real processes.

**Cause.** The mock disk could only truncate the store's WAL, and the kernel has no netem.

**Fix.** `LoopDisk` shuts down an ext4 file system without flushing it. The audit routes packets through a TUN device
that delays each by up to 30 ms between all hosts, or by up to 6 s across a random cut. A sync of one file commits
ext4's whole journal, so a missing sync of a directory can still pass.

**Test.** `test_power_loss.py`. Its three tests of the product pass, and all failed when I made `fsync` and `fdatasync`
do nothing with strace. They are skipped where loop devices cannot be mounted.

**Cost.** 40 s of test time.
