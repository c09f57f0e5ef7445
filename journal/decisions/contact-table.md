# Reading contact lists from memory

**Problem.** A page read and decoded the stored account of each contact, for its name, its versions and
whether it lists the reader. A list of 50 cost as much as six password sign-ins, so 3,000 first starts a
second saturated three replicas ([swarm-cost.md](../results/swarm-cost.md#the-full-size)).

| Option | Verdict |
|---|---|
| `MultiGet`, or decoding without copies | Not built: the index seek for each key dominated the profile, and would remain |
| A mutual flag in each list entry, and names in memory | Not built: an estimated 2 GiB at 40M accounts, but the import would join 2,000M entries, and a change would write two accounts |
| 32-bit prefixes of user ids in memory | Rejected: a user could choose a name with a contact's prefix, and get a presence key |
| Whole lists in memory, as 32-bit row indexes | Chosen: exact, and the stored format is unchanged |

Single runs of `tools/measure_directory.py --accounts 1000000 --users 20000 --seconds 4`, with a core for each
of three replicas on a busy AMD EPYC guest. The load started after the table had been loaded.

| Version | `--list-reads` | Lists read | Replicas' CPU time |
|---|---|---|---|
| Before | 1,500 | 6,140 | 7.19 s |
| With the table | 1,500 | 5,850 | 3.45 s |
| With the table | 8,000 | 32,061 | 6.11 s |

The last two rows give 101 µs for each further list, its datagrams included, and a fixed 2.9 s for the log. By
that, a list took 700 µs before. Loading took 4-6 s of a core and 290 MiB. The table was not loaded with 40M
accounts; the estimate is 11.5 GiB and several minutes.

While the table loads, a replica with a single core is slower than before: 11.1 s for the first row's load,
the loading included. The loader is not at a low priority, because it holds the table's lock.

## Why goodput collapsed

Duplicate requests were the first suspect. But the capacity estimator counted only sign-ins. List reads kept
the queue at their limit of 70 ms, so each window found a standing queue and lowered the rate by 15%. Its
minimum is 500 password sign-ins a second on three replicas; the warm-up had shown 650. A refused later page also
discarded the pages before it.

Now list reads count as work, and later pages outrank first ones. One replica on one core, offered 1,500 password
sign-ins and 2,500 lists a second for 6 s, one run each:

| Version | Sign-ins granted | Lists read |
|---|---|---|
| Before | 59% | 46% |
| Both rules, `contact_table_mib = 0` | 93% | 48%; 0.2% timed out |
| Both rules and the table | 100% | 100% |

## The final design, and its threads

A replica keeps the names, versions and lists of accounts in memory, so a list page or a permit reads
nothing from the store. Every account write updates the table. A thread loads it after the start, in about
5 s and 300 MiB for each 1M accounts of 50 contacts, while the replica serves from the store. It logs
`contact_table_loaded`, or `contact_table_full` at `contact_table_mib`. The other accounts are then read from
the store. The default of 2,048 holds about 7M accounts; 40M need an estimated 12,000.

One thread applies the log. Each of the `threads` in `replica.toml` runs a front end with its own
sockets, among which the kernel divides clients by source address. Front ends share admission, rate
limits and the next log entry, so `threads` changes no rate and adds no entries. Wrong passwords that
are checked at the same instant on different threads can exceed a burst by `threads` - 1; each is charged.

A front end reads the state under a shared lock, and so sees only whole entries. It answers from the
revision of its entry or a later one. Store reads are synchronous and hold that lock, so a read that
goes to disk delays the next entry. A busy front end reads its socket every 2 ms instead of waking
for each datagram.
