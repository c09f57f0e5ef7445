# Goodput of an overloaded replica

**Problem.** A replica granted 55-77% of its capacity under overload ([bug-K26.md](../bugs/K26.md)). The roofline is 100%. A refusal costs 0.45 of a resume,
and dropped clients stayed away for up to 30 s, so the replica spent the end of a flood on probes or idle.

| Change | Its own gain, until the last grant |
|---|---|
| Server: a resume that was read is granted, and the queue holds 100 ms, not 200 | None alone: in `OverloadTest`'s model, the tenfold flood fell from over 75% to 70%. One attempt each at 1.5x gets over 90%, not 59% |
| Client: attempts of two datagrams follow each other while overload may be the cause | With the server's half, over 90% in the model at both loads. Not measured alone |

`tools/measure_overload.py --peak 1000`, at 1.5x for 20 s and at 10x for 5 s:

| Version | 1.5x | 10x |
|---|---|---|
| Before, one run on a busy machine | 82% | 79% |
| A back-off that grows by 150 ms with each attempt ("Pace the attempts of a sign-in that overload may have dropped"), the same | 91% | 91% |
| Release 0.2, on another machine | 78%, 77%, 74% | 68%, 70%, 72% |
| 11 paced attempts, then 15-30 s (chosen), alternating with 0.2 | 84%, 76%, 85% | 86%, 87%, 90% |

The growing back-off was rejected: it broke the budgets of two `FailoverTest`s for a silent directory, with 47 attempts for 25 and 305 datagrams for 200.
To keep them, the later back-offs lose their lower half, and a paced attempt replaces one probe. Both versions behave alike for the first 50 s, so the
machine probably explains their difference: the tool divides by the best 3 s of a run, which were 1,220, 1,432 and 1,081 at 1.5x on a host whose speed varied.

**The target of 90% is missed.** In the runs with 91%, 3-6% of the grants were duplicates, and the last clients took about 2 s.

## Costs and limits

- The excess gets no answer and no slot. In the model at 1.4x with one attempt each, 3,150 of 22,400 resumes were unanswered, against none. Half of those
  runs had a queue of only 10 datagrams. The client reports its own timeout, so `sign_in_deadline` holds. Only password sign-ins keep that test.
- Pacing lasts about 53 s. A longer backlog ends with the old tail; that was not measured.
- Restored sessions are not paced. Their back-off grows with the network, and pacing millions of them would itself be a flood. The tool's clients are not restored sessions.
- At a fifth of their size, simulated `retry-flood` had an amplification of 4.27 (limit 5) and `cold-start` 1.59 (limit 3), one commit before the longer late back-offs.

## A wrong suspect

`test_threads_share_the_sign_in_capacity` began to fail at this time, and the queue's limit was suspected. The cause was `permit_wait`, which had risen to 3.1 s. A replica holds
its grants that long after its start; the generator's copy then goes to the next replica, whose cap refuses it. Such runs had 23-61 permit waits at each replica. Starting the load after
the hold gave 194-198 grants in 12 of 12 runs, against 123-206.
