# The directory at 30M sessions

**Problem.** Every earlier measurement of the directory ran without supernodes. 30M online need 166,000 of them, and each costs the directory reports, takeover notices and
witnesses' directives. `cedarline load` now emulates them, and `tools/measure_large_directory.py` runs it on many machines. [The results](../results/large-directory.md) are separate.

The runs below used 8 cores of an AMD EPYC virtual machine at a load average of 60 to 280, over loopback, with stores in tmpfs. Their counts are sound; their times are upper bounds.

## What a large pool adds

| Work, by arithmetic | Per second, whole directory |
|---|---|
| Resumes: 30M in 10 minutes | 50,000 |
| Role reports: one each 4 s | 41,500, and a tenth more for cookies |
| Takeover notices: three for the hint, a lookup, and its check | Up to 250,000, and as many acknowledgements |
| Directives: 512 rosters of 31, from six replicas each 5 s | 19,000, and as many signed reports |

So resumes are an eighth of the datagrams. We had assumed that batching bounds the notices, as the code's comment said. It does so only while a replica has more
resumes a second than there are supernodes.

| Measured on one replica with 16,000 supernodes and 800 resumes/s, three runs | CPU time |
|---|---|
| A role report, with its share of the log entries | 55 to 66 µs, and 13 in etcd; about 25 at 41,500 a second |
| A resume with 3.1 notices | 169 to 187 µs |

## Reports kept a slow log slow

Three replicas with 166,000 supernodes were short of CPU time after one was wiped. The supernodes retransmitted, every copy entered the log, and the datagrams rose from 124,000 to
about 300,000 a second. In the 420 s of that run, 66% of the reports and 69% of the resumes timed out. The shortage of CPU time lasted too, so this run alone does not show that the copies sustain it.

| Option | Verdict |
|---|---|
| Drop a report whose supernode reported under 3 s ago | Not built: copies arrive before the first is applied |
| Refuse reports under load | Not built: a refused supernode retries within 1 s, and expires from the pool |
| Report less often in a large pool | Not built: dead supernodes would be handed out for longer |
| Answer before the commit, from 8,192 supernodes on | Kept |

The reply grants nothing, and is sent only if the replica's own state shows the session as current and it has committed in the last 2.5 s. Smaller pools keep the linearizable answer.
The cost: a replica that is cut off loses up to 2.5 s of answered reports, and its supernodes notice an outage that much later.

With 28,000 supernodes and three replicas, we stopped every etcd member for 1.5 s. The versions alternated, and the old one was the new one with this change and the signature's reuse turned off.

| | Waiting for the log | Early answer |
|---|---|---|
| Peak of datagrams a second, from 15,000 | 86,000; 85,000; 78,000 | 17,000; 18,000; 18,000 |
| Reports' p99, ms | 1,854; 2,942; 1,684 | 215; 56; 51 |
| Resumes' p99, ms | 1,684; 1,854; 1,651 | 1,500; 1,471; 1,416 |

The generator transmits a report up to eight times and a real supernode up to six, so the left column overstates the peak.

## The log bounds a rebuild

The log is kept for a downloading replica up to 2 GiB. Past that its checkpoint is useless, and it starts again. By the fields' sizes, a report took 97 bytes, 49 of them for the witness offer. The offer is now in one report of eight, which gives 56.
A storm then fills 2 GiB in about 380 s instead of 290, and reports alone in 900 s instead of 530. This gain was not timed by itself; the full run measured 350 s, and [still hit the bound](../bugs/rebuild-outlasts-the-log.md).

A higher bound was not chosen: appends stop at 4 GiB, a joining member gets a copy of the whole database, and the leader's scrub makes another. In the run above, a log of 1.1 GB took 12 s to reach the
new member, and the leader's disk use rose from 1.8 to 3.7 GiB.

A download also had one chunk of 1 MiB in flight. Chunks now grow to four round trips at the configured rate, up to 32 MiB. `cedarline backup` of 469 MiB, through a proxy that adds a round trip of 70 ms:

| Old | New | Either, without the delay |
|---|---|---|
| 42.7, 42.2 and 43.2 s | 8.7, 8.8 and 11.2 s | 5.3 to 7.1 s |

The proxy has no TCP window, which on a real path may be the next limit. A replica still does not prefer a source in its own site.

## One signature for a resume's notices

Consecutive deliveries with equal contents now share a signature. We expected 40% fewer signatures. libsodium's samples for each thousand notices fell only from 16.9, 16.3 and 16.0 to 14.7, 15.4 and 13.0, and the replica's
whole CPU time did not change beyond its noise. Why the gain is smaller was not examined.

| To send fewer notices | Verdict |
|---|---|
| Skip the hint of an old session | Not built: it is the second route of a promise, and the index lags most in a storm |
| Give the lookup to a supernode of the hint | Not built: a client chooses its hint |
| Let one supernode forward a batch to the hints | Not built: it needs a new message between supernodes. It is the one that scales |

## Other limits

| Limit | At 30M |
|---|---|
| Uptime table, 1M accounts | 3% of 30M nearly fill it. Raised to 4M |
| 100,000 batches of notices on each replica | About 57,000 are open at 10,000 resumes/s. Above about 17,000 resumes/s on one replica, some resumes send none |
| One roster created or reviewed each second | 512 take 9 minutes, and a shard's regular review comes every 9 to 17 minutes. The first tables take longer anyway |
| The scans of the pool each second, and of the rosters | Not changed. Neither was among the 50 leading symbols with 166,000 supernodes; all of the program's own code had 3.5% of a replica's time with 200 rosters that were not answering. 512 rosters were not profiled |
| 400,000 supernodes | No limit of the directory refuses them. They were not run |

## The generator

- Its users shared one ephemeral key during the enrolment. A saturated replica took their concurrent requests for copies, and dropped 2,500 a second. Each thread now rotates 4,096 keys.
- Argon2 was most of an import's 47 µs for each account. With `load-import --users`, 150M accounts with lists of mean 1 and 300,000 passwords took 1,632 s of CPU time and 5.5 GiB of memory. The store had 100 bytes for each account.
