# Isolating tests from the disk and from each other

## Problem

A CI run with 8 pytest workers on 32 cores failed four end-to-end tests. Three failed within seconds of each other: a write was `outcome_unknown`, a new peer printed nothing for 5 s,
and a read was `unavailable`. The fourth was a swarm that ran at that time, and whose verdict was `INVALID`. Its reason was cut from the log, and the run's files are gone.

Unrelated networks on different addresses had stalled together, so the cause was something that they share: the disk, the CPU or the virtual machine.

## What was measured

The machine had a load of 40 to 230 from other work throughout. Its disk is ext4 without a journal on a virtio device.

| Probe | Result |
|---|---|
| A 4 KB `fdatasync` on the disk every 20 ms, beside `test_recovery.py` and `test_even_counts.py` with 8 workers on that disk | Median 1.3 ms, worst 97 ms. The machine wrote 4.2 GB in 150 s |
| The same for 500 s, with my tests on tmpfs and others building | Worst 0.48 s, during the writeback of 3.4 GB in 4 s |
| The same on tmpfs | Worst 29 ms |
| Two `SCHED_FIFO` threads that wake every 20 ms | No gap above 150 ms in 80 minutes |
| A stall of 6 s, made by freezing the file system below a loop device, during the four tests | One cluster test failed with `storage_failure`; two happened to pass. The swarm's verdict was `FAIL`, not `INVALID` |

So **the cause is not proven.** I saw no natural stall of 4.5 s. The disk remains the likeliest:

- One writer does delay every other `fsync`, in proportion to its volume and to the speed of the host's storage.
- The tests that were running are the heavy writers. Each `copy_disk` and `roll_back_disk` turns etcd's 128 MB of preallocated files into dirty pages, and `test_faults_during_recovery` does that repeatedly. I did not measure each test's writes.
- A new peer syncs its state directory before its first output. A swarm's standalone peers sync on their event loop, and a lag of 3 s makes a run invalid.

A freeze of the whole virtual machine would explain the same four failures, and nothing here protects against one. In a 25 s swarm, one freeze of 250 ms in any phase is enough for `INVALID`.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts, or reruns | Rejected: the deadlines are the product's promises |
| Sparse copies, and no deletion during the run | Not built: it reduces the tests' own writes, but not those of the host's other tenants |
| `eatmydata` | Not built: buffered writes can stall too, and tests inject their faults into `fsync` |
| **Temporary files on tmpfs** | Chosen, for pytest and every `ctest` stage. 14 workers used at most 7.3 GB, with the files of seven failed tests |
| **CPU-bound tests in a stage of their own** | Chosen. Simulations, broken builds and models were 1,280 of 6,520 worker-seconds, and `simulate` takes several cores. They now run first, with twice the workers |
| More workers for the real-time tests | Rejected: it would spend the margin that was just gained |

No test needed the machine's disk. The tests of power loss make their own ext4 in a file, and slow or failing disks are injected at the system call.

**Cost.** No test runs with a real `fsync` latency any more. `TMPDIR=/var/tmp make test` restores that. Where `/dev/shm` is small or `noexec`, as in many containers, the tests use `/tmp` as before.

## Margins

A plugin recorded each wait of the test driver against its timeout.

The real-time files ran three or four times each, on eight cores that others used too.

| Wait | Slowest | Limit |
|---|---|---|
| The first sign-in after a restart of all replicas, in the suite | 2.83 s | 4.5 s |
| The same in 120 restarts of 3 and 6 replicas, in random order and up to 1 s apart | 1.95 s, with a median of 0.70 s; the next read 0.12 s | 4.5 s |
| A takeover that waits for a permit | 3.14 s | 5 s |
| A reply that is due at the command's deadline | 4.61 s, with the start of the process | 5 s |
| `storage_failure` from a slow disk, which is due after 4.75 s | 4.76 s | 5 s |

So `serving` is reported up to 3.1 s before a sign-in that replaces a session is granted, because the replica first waits out unknown permits. That wait is fixed, and leaves 1.4 s. I left it.

The ten unit test programs that use real time passed 4 times each under that load, and 5 times under the sanitizers (in a build from before these changes).

**The storms and swarms need idle cores.** About half of those runs were `INVALID` for lag, at loads of 120 to 180. The valid ones that I recorded lagged by 0.06 to 2 s, against 3.
Their bounds on calls have room: `demo.toml` failed no call on 24 simulated seeds at either size, and its time to callable was at most 1.02 s, against 5.
I had no idle machine, so their margin in CI is not measured. In the first run, with 14 workers on those eight cores, two sign-ins and a gap in speech also missed their limits.

**Not examined.** The fuzzers run for 10 s, not for a number of inputs, so a faster machine can reach a crash that a slower one did not.

## Other causes that were found

- [A key rotation between the two steps of a sign-in](../bugs/rotation-between-sign-in-steps.md): a product bug, fixed.
- [Retries after a late password hash](../bugs/slow-hash-retries-never-succeed.md): a livelock in the product, fixed. It had looked like starvation.
- [The test of a restart of every supernode](../bugs/pool-restart-fails-one-percent.md) is deterministic, but any commit could flip it.
- `test_random_fault_schedules_keep_the_safety_promises` took 108 s of its 200 s on two threads. It now uses every core.
