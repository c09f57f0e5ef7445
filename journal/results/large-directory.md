# A directory of 110M accounts on fourteen machines

**Question.** Do six replicas of 8 cores take 30M resumes in 10 minutes while 166,000 supernodes report, and how long does a wiped one take to return?

**Answer.** Not quite, in one run: they granted 29.77M of 30.10M. One replica never served, and another was wiped halfway. The rebuild took 552 s, and finished only after the load had ended.

## Method

Commit d5131a4e, on six replica machines and eight load machines of 8 AMD EPYC virtual cores and 32 GiB. The network was a user-space tunnel with an MTU of 60,000, which uses the machines' own cores.
The disks had 23.9 GiB free, so there were 110M accounts, with lists reduced to a mean of 1. [The decisions](../decisions/large-directory.md) have what was changed beforehand.

```sh
tools/measure_large_directory.py --replica-hosts ... --load-hosts ... --index I --start-at T --prepared-directory prepared \
  --work-directory work --output-directory out --set threads=4 --set transfer_mib_per_second=400 --contacts-mean 1 --supernodes 166000 \
  --accounts 110000000 --users 30000000 --enrolment-seconds 720 --resumes 30100000 --seconds 600 --wipe-at 300 --timeout 2400
```

The supernodes and witnesses are [emulated](../../docs/directory-load.md#supernodes). The generator does not repeat a resume that is refused or unanswered after 5 s, which a client would.
There were no calls, list reads, writes, validations, candidates or table pages. Each latency is that of the worst of 24 generators.

A trial of 60 s at the same rates, with 4M accounts and 2.4M sessions, granted all 3,001,130 resumes, with a p99 of 413 ms.

## Before the measurement

| Phase | Result |
|---|---|
| Import, on each machine | 231 to 324 s, 5.3 GiB of memory at most; 99.7 bytes for each account |
| Password sign-ins | 22.6M in 737 s, or 30,700 a second, with the reports. **So the run had 22.8M sessions, not 30M** |
| Reports and witnesses alone | 1.0 to 1.3 cores for a replica, and 0.2 to 0.4 for its etcd |

The thread that applies the log limited the password sign-ins: it was applying or waiting for the state's lock 83 to 96% of the time, while the replicas used at most 2.6 cores. The two were not measured apart.
The log had 117 to 157 entries a second, where combined batches would give 67.

**Replica 2 never served** after its first 15 s. Its host withheld 4.0 to 4.4 cores on average, so it lagged and redirected its clients. The others lost 0.2 to 1.1 on average in the measurement, and up to 3.8 at times.

## Resumes

| Seconds | Serving | Offered | Refused | Unanswered at 5 s | p99 of each 10 s |
|---|---|---|---|---|---|
| 0-300 | Five | 15.05M | 1,676 | 83 | 328 ms at the median; 120 to 2,724 |
| 300-480 | Four: the leader is wiped | 9.03M | 24,874 | 8,745 | 236 ms to over 5 s |
| 480-600 | Mostly three: replica 3 lags while its host withholds up to 3.8 cores | 6.02M | 6,917 | 288,422 | Over 4 s |
| All | | 30,099,995 | 33,467 | 297,250 | **98.90% granted** |

Every load machine had at least 23,898 timeouts, so they were not one generator's stall. One had 114,542, which is not explained; no generator's lag exceeded 10 ms at p99.
The timeouts of 310-350 s coincide with the log's trimming from 2 GiB.

No answer was wrong, no digest differed, and the 1,117,084 sessions that were read back were correct. Of 24.9M role reports, 40,555 timed out, and the pool stayed above 165,800.
The supernodes acknowledged 87.3M notices, 2.9 for each resume, and answered 6.7M directives. There were 269 to 367 rosters, with full coverage at each sample of replica 0 that we read, 30 s apart.

| A serving replica, at 0-300 s | |
|---|---|
| Its process; its etcd | 2.4 to 2.7 cores; 0.2 to 0.3 |
| Its machine, with the tunnel | 3.8 to 4.3 cores |
| Datagrams | 53,000 to 59,000 a second in each direction |
| Applying the log, with the wait for the lock | 47 to 59% of one thread |

| Peak of the whole run | |
|---|---|
| A replica's resident memory, with a contact table of 2 GiB | 5.9 GiB |
| Its etcd's, with the mapped log of 2 GiB | 3.9 GiB; 8.9 on replica 2 |
| Disk | 20.0 GiB, of which the checkpoint was 14.6 |

## The rebuild

| Second | Replica 5 | The log |
|---|---|---|
| 300 | Is wiped | Has 1.83 GiB, kept for replica 2 |
| 305 | Starts a download | |
| About 336 | | Passes 2 GiB, and is trimmed past that checkpoint |
| 558 | Has downloaded 14.6 GiB at about 83 MiB/s, and verified it, in vain | Grows by 5.8 MiB/s |
| 578 | Starts again | The load ends at 600 |
| 827 | Has the second checkpoint | |
| 852 | Serves, after **552 s** | |

This was [a bug](../bugs/rebuild-outlasts-the-log.md). One attempt took 274 s, nearly all of it without load.

## Extrapolated, not measured

| | By |
|---|---|
| 30M sessions add about 0.6 GiB of memory and up to 1.7 GiB of disk | The sizes of a row, its index entry and its records |
| 150M accounts with lists of 50 take 69 GiB, and about 76 with their sessions | 494 bytes for each account, measured with 40M. With lists of mean 1, 150M took 14.0 GiB on one machine |
| Six undisturbed replicas have room for 50,000 resumes a second | Five granted 99.99% of them for 5 minutes, each on under 3 cores |
