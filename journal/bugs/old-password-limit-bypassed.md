# Overlapping password changes bypassed the limit on wrong old passwords

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** 240 guesses were evaluated in 0.4 s, and the last changed the password.

**Cause.** The limiter was read on arrival, but charged only in the answer to an entry's last write. I found two more
ways by reading: guesses under one sequence number, and a refused change whose answer was `ok` if its *new* password was
the current one.

**Fix.** Each distinct guess is charged on arrival, and refunded if it succeeds. The answer to a refused one compares no
password. A write of a session that is not current is not proposed and not charged, so a replaced session cannot use up
the limit.

**Test.** Four tests of `WriteLimitTest` about guesses failed before the fix.

**Cost.** A write that reaches a replica before that replica has applied its sign-in needs a retransmission.
