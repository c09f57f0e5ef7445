# A backup came from a store that nothing had confirmed

**Found by.** A model, by reading. I reproduced it on real processes.

**Symptom.** One store lacked an account, a second was its copy, and the sound one's replica was down. `backup` succeeded
from the first.

**Cause.** `backup` took any store that served, and an opened store [serves after 1 s without a comparison](bug-K7.md).

**Fix.** The source already appended a digest request. It now waits until a majority of the committed replica count has
reported its digest for that request or a later one, which also covers a store that has come to differ since the last
comparison. After `recover` has left fewer participants than a majority, all of them suffice. If 4 s pass without that, it
exports only a store that a majority has confirmed since it was opened, and that no other such store contradicts. Otherwise it
refuses, and names `--allow-unconfirmed`: a doubtful backup can be better than none, but must not replace a sound one unnoticed.

Requiring the new comparison always was tried first. It refused the backup of a confirmed store beside a restarted,
differing one (`test_disputed_store_neither_serves_nor_is_copied`).

**Test.** `test_unconfirmed_store_is_not_backed_up_and_keeps_its_log` failed before the fix: the command succeeded.

**Cost.** A backup waits for one comparison, about 0.1 s, or 4 s on each replica while none completes. An unattended backup fails
while the only stores are an unconfirmed one and its copies, and a replica is absent. `ExportCheckpoint` has a new request field.
An earlier replica ignores it, and gives the old guarantee.
