# A password hash without memory aborted the process

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With less free memory than the Argon2id cost, `sign_in` ended in an uncaught `std::bad_alloc`.

**Cause.** The hashing thread did not catch it.

**Fix.** The hasher's callback carries an error, also if the thread cannot start. The command is refused as
`unavailable`, with the size and a retry-after, and a sign-in hashes again at its next attempt.

**Test.** `test_password_hash_without_memory_is_refused_and_retried` failed before the fix.

**Cost.** None.
