# Ordering logins that are retried

## Problem

A password sign-in retries by itself, for minutes if it is cut off. A compare-and-set on the
generation orders commits, but "the newest login wins" is about commands. A random fault schedule
first showed a retry displacing a newer login after all replicas had restarted. Storing login times
(bb2c2b8) fixed that case. Reading the code gave four more, and `models/logins.pml` a fifth. Each
failed as a test in `TakeoverTest` before its fix.

| Case | Cause | Fix |
|---|---|---|
| A retry displaced a login given 1 s after it | Retransmissions stated the command's age at the start of the attempt | Each transmission states its own |
| A cut-off login lost to one given 5 s before it | The older was dated by the arrival of its delayed last message | The challenge fixes the date, within a bounded round trip |
| A login was told `superseded` because an older one committed while it hashed its password | A lost compare-and-set was final | It gets a second challenge if the winner is at least 2 s older |
| A repeated command lost to an older retry | It is a duplicate in the log, and kept the first command's date | A duplicate advances the date |
| The same, if the older retry held a challenge | The duplicate kept the generation | It advances the generation too |

The model found the last one in its first run, after 105 states. I had thought the fourth fix
complete, and 2,000 random schedules passed with the defect in place.

## Options

| Option | Verdict |
|---|---|
| The generation alone | Uses no clock, but the first commit wins, and a retry without a challenge has no condition |
| Stop retrying after the first refusal | Safe, but after an overload every user must sign in by hand |
| Compare dates at apply time | Saves a round trip, but a password change would void old challenges by a clock |
| Dates decide who gets a challenge (chosen) | The log keeps a plain compare-and-set, and a first attempt reads no date. It costs 4 log bytes for each password sign-in, and a round trip for a loser |

Only the chosen option was built.

## Every attempt, and across gaps of the clock

That design was wrong twice. A first attempt read no date, so a device that was cut off for up to 4.5 s displaced a
newer login (16 of 16 trials). And the log clock omitted the downtime of rebooted hosts, so a login given during the
outage looked older than one before it (12 of 12). `tests/e2e/test_takeover.py` shows both on 0306744.

Now every challenge compares dates, with no margin. That costs a store read for each challenge.

| Option for a gap | Verdict |
|---|---|
| Measure it with the wall clock | A step would order logins wrongly |
| Jump the clock forward by more than any command's age | A login dated before the gap then loses to an older one dated after it |
| Start a new era at each replica's reboot | A rolling reboot would discard the order, although a clock ran throughout |
| Start one only if no exact clock commits for 2.5 s (chosen) | Password sign-ins wait about 3 s after all hosts reboot; the permit wait is 2.1 s anyway |

One case stays undecidable: the newer login commits, all hosts reboot, and the older has never had a challenge. It
looks the same as a login during the outage, which is far more common, so it wins. The audit saw that 7 times in two
runs. The newer device could settle it, if it is alive; that was not built.

My first versions had these faults:

| Found by | Fault | Fix |
|---|---|---|
| `models/logins.pml` | Two logins with equal dates and lost grants displace each other for ever | A renewal loses a tie |
| The same | A repeated command keeps a date of the old era, which then proves nothing | A sign-in of an earlier era is void, even as a duplicate |
| `LoginOrderTest` | A sign-in is granted after the reboot but before the new era begins. The model starts the era at once | No password grant without an exact clock |
| 1 of 150 random schedules, at 80 logins a user and hour | A login displaced one given 1.13 s later. I dated commands when the log answered, so its stalls counted | Date by the request's arrival. A first challenge still compares the later time, so that a command after a grant is never refused |
| A second model's reading | After a key rotation voids its challenge, a sign-in loses to its own commit | The request names its owner id |

Storing both ends of the interval, and letting a pending command win any overlap, would allow an error of both
logins' round trips. Comparing the upper ends allows only the older one's.

## Refusals of duplicated writes

The client took a refusal for definite if it had no other transmission open, but the network can make one. Three
refusals bypassed the log. A write over the request limit is now dropped, and its retransmission passes. A password
change over the guess limit commits as an empty write, which uses up its sequence number. An account creation has no
sequence number, so admission's refusal is `outcome_unknown` with the retry-after.

## Wrong passwords from a shared address

Over 5 a second refused every user at that address. Checking the password first, and refusing only wrong ones, would
be no limit at all. Now an exhausted address lowers each account's allowance from it, from 10 and one per 30 s to 3 and
one per 5 minutes. The price is that one address may try a few passwords on any number of accounts, bounded only by
admission and by an Argon2id for each guess: a first wrong guess cannot be told from a user's first right one.

## Two late challenges

The audit at four replicas, seed 101, saw a login displace one that was given 1.0 s later. The fault `delay_packets` held packets for up to 6 s meanwhile. The record has no challenges, so I
inferred that both had been late, and `OlderLoginLosesAlthoughItsFirstChallengesAreAllLate` failed in that way. The promise allows this outcome, but the audit's rule of 1 s does not.

| Option | Verdict |
|---|---|
| Widen the audit's rule during that fault | It would match the promise, but check less |
| Always fetch challenges until one is fast | At a steady round trip of 1.2 s, nobody would sign in within the first attempt |
| Fetch up to eight more while the stored login lies within the interval (chosen) | Only a login within one slow round trip of another pays. The request states its error, and the challenge has a flag: 2 bytes more padding |

This narrows the case. A login with two late challenges that commits *first* still has a late date, and can get a newer one refused; so can a delay that outlasts ten challenges. No rule can exclude
that without refusing slow links, since a late request looks like a late reply. The audit can therefore still fail on a correct run. That happened in none of the other runs.

## Is the promise broken?

Not by delays. A date is late by at most the transit of its request, so an older login wins only if the two are closer than the round trip that dated it. The promise allows exactly that, and no challenge counts after an attempt's 4.5 s.
No design does better: a slow request and a slow reply look the same at both ends.

`DelayedLoginTest` checks that bound on 200 seeds, with each packet delayed by up to 0.3, 0.75, 1.5 or 6 s. It passed without a change. The audit's seed 101 at four replicas, run once more on 10053c31, checked 1,394 grants without a violation;
it runs in real time, so the same seed does not repeat the race. A separate fault, which needs no delay, was a first challenge whose wait for the log was left out of its error: `HeldChallengeTest`.
