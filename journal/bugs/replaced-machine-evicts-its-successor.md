# A replaced machine that booted again evicted its successor

**Found by.** A model, as a tester.

**Symptom.** The two removed each other's member every 2 to 4 s, with no alert. One crash then stopped the directory.

**Cause.** Admission checked only that something answered at the index's address.

**Fix.** The request carries the nonce of the caller's offer, and the status polled at that address must show it. The
procedure says to disable the old service. The alert `ReplicaUnstable` reports a replica that keeps losing its service.

**Test.** `OtherProcessWithTheIndexOfAVoterIsNotAdmitted` failed with the check reverted. The tester's script passes.

**Cost.** A new field. An admission may wait for one more status poll.
