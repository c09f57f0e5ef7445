# Retries of a command whose password hash was late never succeeded

## Problem

At a load of 290, `cedarline up` with 33 and with 64 supernodes timed out after three minutes in `test_rosters.py` and `test_witnesses.py`. It looked like plain starvation, but all
hashes together need only seconds of CPU time.

Each supernode creates its account. Sharing the cores, every Argon2id hash took longer than the command's 4.5 s. Its result was then discarded, and the retry
started another, so the load never fell. A slow device had the same livelock by itself, in `create_account`, `reset_password`, `change_password` and `delete_account`.
Only a sign-in kept its hash between attempts.

## Fix

`ThreadedPasswordHasher` keeps up to 16 hashes that took at least half of that deadline, and answers the same input from them. It forgets them a minute after the last, because
their index is a fast digest of the password. Keeping every hash would also save the second one of `create_account` and `sign_in`, but would leave that digest in every process.

| `up --supernodes 48` on one shared core, one run each | |
|---|---|
| Before | Timed out after 188 s |
| After | Ready in 14 s |

`ThreadedPasswordHasher.RetryReusesALateHashOfTheSameInput` failed before. The expiry has no test.
