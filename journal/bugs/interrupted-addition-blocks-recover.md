# After an interrupted `add-replicas`, `recover` timed out without naming the cause

**Found by.** A model, as a tester.

**Symptom.** Replica 0 listed five addresses and the others three, and the quorum was then lost. `recover` failed after 124 s,
and a `restore` left the replicas waiting. No message named `peer_addresses`.

**Cause.** A forced plan, or one from restored disks, contains the own number of addresses, so the plans differed.

**Fix.** `recover` refuses running replicas whose lists differ in length, and says to copy the longer one, which never lowers
the count. After the `restore`, `status` says how to [cancel the addition](pending-addition-changes-count.md). That entry
also says why the formation rule is unchanged.

**Test.** `test_recover_refuses_peer_addresses_of_different_lengths` timed out in `recover` before. It follows the advice
until the directory serves. The tester's two `recover` cases get the refusal after 2 s, and its `restore` case gets the hint.

**Cost.** The operator still edits `peer_addresses`.
