# The cost of the library's assertions, and of further lookups

After ff8d915e the programs got `_GLIBCXX_ASSERTIONS`, and directory requests got further lookups, as for invisible parties. Three builds separate them:
ff8d915e, b96afe5d without the assertions, and b96afe5d. The first step also has every other change between those commits.

## Instructions

callgrind counted 200 operations between whole peers in virtual time, with the test of "Count the servers' instructions for each operation under callgrind".
The counts have no kernel, etcd or RocksDB. The directory's are of three replicas.

| For each operation | ff8d915e | Without assertions | b96afe5d | Lookups | Assertions |
|---|---|---|---|---|---|
| Direct call, directory | 49,338 | 52,077 | 52,669 | **5.6%** | 1.1% |
| Direct call, supernode | 43,387 | 43,529 | 43,776 | 0.3% | 0.6% |
| Relayed call, supernode | 55,540 | 55,791 | 56,173 | 0.5% | 0.7% |
| Resume | 31,525 | 31,612 | 31,974 | 0.3% | 1.1% |
| Password sign-in | 452,013 | 452,968 | 453,439 | 0.2% | 0.1% |
| Relayed packet | 2,127 | 2,164 | 2,190 | 1.7% | 1.2% |

## CPU time

`python3 -m bench --systems cedarline --runs 1 --seconds 3`, alternately on an otherwise idle 32-core AMD EPYC virtual machine, in µs:

| Path | ff8d915e | Without assertions | b96afe5d |
|---|---|---|---|
| Direct call | 172, 173, 153 | 169, 251, 190 | 178, 171, 182 |
| `resume` | 18.2, 18.4, 18.0 | 20.6, 19.9, 20.3 | 19.5, 18.3, 19.4 |
| `password_sign_in` | 128, 142, 128 | 156, 154, 147 | 125, 130, 151 |
| `relay` | 7.77, 7.12, 5.55 | 6.49, 6.46, 6.05 | 6.97, 7.27, 6.78 |

The build without assertions is the slowest on three paths, so these runs cannot resolve either cost. By the counts, the assertions take about 1% of the instructions in user space,
and the lookups 3,000 instructions of a call, or an estimated 1 µs.

Both stay, and those instructions were not won back. With the table of proposals and the prefetch of rows, a call's count at the directory rose further, to 56,357.
That was before [the answer check](../decisions/call-cpu.md), which removes one of its two commands and was not counted.
