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
