# An unreadable witness record counted as erased

**Found by** an outside tester, a model, by reading. It was not reproduced on processes.

**Cause.** After a read error, `witness` counted as absent. A password sign-in then tells the directory that the key is gone, although a later start can read the file and sign with it.

**Fix.** The store returns it as an invalid record. An eligible peer erases that, and no other reports an erasure.

An unreadable `installation` is still replaced. The device's own earlier logins then look like another device's.

**Test.** `StateSync.UnreadableWitnessRecordIsInvalidAndNotAbsent`.
