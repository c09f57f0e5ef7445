# When a witness writes a snapshot

**Problem.** In a restart of 90% of 4,500 clients on one core, `FloorTable::write_changes` took 6.2% of the saturated core (`perf`, 45 s). Each write repeats every change since the last snapshot, and a snapshot came only after 2,048 changed users.
So one confirmation wrote 1,000 users on average, whatever the table's size.

| Option | Bytes of one fence, 5,000 users | `bench_witness`: disk; CPU |
|---|---|---|
| A snapshot after 2,048 changed users | 11,122 | 378 kB/s; 0.89% of a core |
| **Also once the writes since the last snapshot are together as large as the table** | under 1,500 | 188 kB/s; 0.69% |
| An appended log | Not built: the state store replaces whole records, and the format would change | |

The bytes are deterministic. The CPU times are single runs on a busy machine.

**Cost.** More snapshots, each with a second sync: with single changes, one in about 100 writes at 5,000 users. The stored format and the order of the two records are unchanged.

**Test.** `WitnessStoreTest.SingleChangesOfASmallTableWriteLittleOnAverage`, which failed before.
