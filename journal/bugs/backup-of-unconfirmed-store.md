# A backup came from a store that nothing had confirmed

**Found by.** A model, by reading. I reproduced it on real processes.

**Symptom.** One store lacked an account, a second was its copy, and the sound one's replica was down. `backup` succeeded
from the first.

**Cause.** `backup` took any store that served, and an opened store [serves after 1 s without a comparison](K7.md).

**Fix.** The source already appended a digest request. It now waits until as many replicas as a commit needs have
reported its digest for that request or a later one, which also covers a store that has come to differ since the last
comparison. Only after `recover` is that less than a majority. If 4 s pass without that, it
exports only a store that a majority has confirmed since it was opened, and that no other such store contradicts. Otherwise it
refuses, and names `--allow-unconfirmed`: a doubtful backup can be better than none, but must not replace a sound one unnoticed.

Requiring the new comparison always was tried first. It refused the backup of a confirmed store beside a restarted,
differing one (`test_disputed_store_neither_serves_nor_is_copied`). The first version counted participants, which `recover`
does not reduce, so it refused every backup of a recovered minority (`test_replica_that_recovered_alone_is_backed_up`).

**Test.** `test_unconfirmed_store_is_not_backed_up_and_keeps_its_log` failed before the fix: the command succeeded.

**Cost.** A backup waits for one comparison, about 0.1 s, or 4 s on each replica while none completes. An unattended backup fails
while the only stores are an unconfirmed one and its copies, and a replica is absent, as after `recover` until the last replica is
rebuilt. `ExportCheckpoint` has a new request field.
An earlier replica ignores it, and gives the old guarantee.
