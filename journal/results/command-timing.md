# The worst gap between the interfaces

**Problem.** `tools/measure_commands.py client` showed every single command within noise across the
text console, JSON and the library, with 10 contacts and with 2,000. One row stood out: a script of
2,000 `add_contact` lines took 30 s in the text console and 1.3 s through the other two. The console
waited for each reply, so each line paid for its own 15 ms log entry, where the others fill requests
of 24 changes. The floor for that request size is 84 entries, or 1.26 s.

All runs are on loopback, on an AMD EPYC virtual machine at a load average of 70 to 160. The runs of
each step alternated with those of the version before it.

| Version | Text console, s | JSON in the same runs, s |
|---|---|---|
| One command at a time | 30.5, 30.6, 31.2 | 1.3, 1.4, 1.3 |
| Up to 48 list changes open | 3.6, 3.7, 3.7 | 1.6, 1.6, 1.4 |
| Up to 96 open (one run; not kept) | 3.0 | 1.6 |
| Up to 48 open, measured again | 4.3, 4.1, 4.5 | 1.5, 1.6, 1.9 |
| And the list is read at most every 2 s while changes are open | 1.4, 1.8, 1.7 | 1.4, 1.5, 1.5 |

**Wrong guess.** The remaining factor of 2.5 looked like thread wake-ups on a busy machine, which a
deeper pipeline would hide. It hid little. The cause was in the peer: the result of an overlapping
change cannot be applied locally, so it queued a read of the whole list. With all 2,000 changes queued
at once, that read runs once, at the end. With a sliding window it ran every few requests, which is
quadratic in the list's size. Any application that paced its changes would have met it.

**Choice.** 48 open changes and the deferred read. Queueing a whole script at once would be as fast on
loopback, but each command's deadline includes its wait: at a round trip of 200 ms only about 500
changes would fit (an estimate). The cost of the deferred read is that, during a stream of changes,
presence follows the list up to 2 s late. Only list changes overlap, because a script expects any
other command to see the effects of the earlier ones.

**Not a gap.** The first version of the tool showed 2.1 s for a resume through every interface. It had
restarted the client right after a call, and the directory waited for the ring permit to expire, as
`no_stale_ring` requires. Before the call, a start and resume takes 46 to 93 ms.
