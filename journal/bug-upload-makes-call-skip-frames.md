# An upload made a call skip most of its frames

Found by a model, as a tester of [the fix of K37](bug-K37.md), which caused it. With one TCP upload on a link of 2 Mbit/s and
a buffer of 1.5 s, 27% of the frames arrived. Before that fix, 98% did.

**Cause.** Any changing queue above 300 ms lowered the limit, whoever filled it. The upload took what the call gave up, so
the queue never drained, and each report measured the previous limit.

**Fix.** Such a queue only slows the probes. It limits frames if it loses 25% of them, exceeds 2 s, or grows so fast that
less than 80% of a TCP sender's frames arrive.

**Test.** Both cases of `SharedQueueTest.QueueOfAnUploadCostsNoFrame` failed without the fix. The tester's script holds, with 98%.

**Cost.** A backlog over TCP is limited later. In that entry's table, the longest silence of one slow TCP end went from 3.0
to 4.0 s. With two slow ends, one on TCP, it went from 13 to 7 s, but from 11.5 to **30 s** if their relay dies. An upload
that fills a buffer of over 2 s still costs frames.
