# Running hosts on real processes

All figures are from a 32-core virtual machine that ran other work, at a load average of 35 to 120,
so the CPU times are inflated.

## Who sends SIGKILL

A kill by the supervisor can land anywhere, but the supervisor would need each host's role and
schedule, and the host would lose its last records and the packets in its delay queue, which a real
network would have delivered. So a standalone host sends those packets, closes its history, saves its
`HostState` in shared memory and signals itself. The price is that no kill interrupts a file write.

## A process per eligible peer

150 standalone processes took 543 MiB of proportional set size, 3.6 MiB each, so the 9,000 of
`patch-morning` would take 32 GiB (estimate). With `--pack-eligible`, 19,000 clients took 843 MiB in
10 shards, and 1.8 cores with about 60 calls carrying audio. Scaled linearly, 300,000 clients take
13 GiB and 28 cores (estimate). The profile is flat: 39% kernel, 37% the program, 14% libsodium.

## Descriptors

A guess of two descriptors per host gave shards of 5,000. A shard of 4,750 ran out of its 20,000
within 25 s, while most clients had no supernode; each connection that they dialled over TCP also held
an unused UDP socket. A host's dialled connections now share one transport. A shard of 1,900 with
packed supernodes still ran out once, at a load average of 100, so a shard has 1,000 hosts,
except in [the largest runs](../results/swarm-cost.md).

## Wake-ups

With timers on 1 ms ticks and shards that blocked in `epoll_wait`, `finish_task_switch` and
`_raw_spin_unlock_irqrestore` were 20% of the workers' samples in `baseline` (6 shards and 150
standalone hosts). With 4 ms ticks and shards that poll once per tick, they were 7% in the packed run
above. The workloads differ, so this does not isolate the gain.

## Lag

The first limit for a valid run allowed a lag of 3 s. One `baseline` run lagged by 2.3 s, six dial
replies came after 5 s, and the verdict blamed the product. A peer has only 500 ms of slack on that
deadline, so a lag above that together with such a violation now makes the run invalid.

The first version of that rule was too wide. It applied to any violation of `sign_in_deadline` or
`no_stale_ring`, so one late timer turned a stale ring, a reply that never came, and any other
promise's violation in the same run from FAIL into INVALID. It now applies only if every violation is
a deadline missed by at most the lag.
