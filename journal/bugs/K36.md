# The harness did not run the shipped defaults

**Found by** a model tester. Every host behind a NAT had `--supernode never`, where a user's peer has `automatic`.
No measured storm had those hosts' role reports and dial-backs, which hid
[two](firewalled-dial-back.md) [bugs](firewalled-supernode.md).

**Fix.** Only a public host that is not eligible has `never`, as its owner's choice: nothing else would keep it from
serving.

With this change alone, ten simulated end-to-end tests failed; in those that were read, no supernode was elected. They
pass, unchanged, with the fixes of the election.

**Test.** `HostTest.HostBehindANatRunsTheElectionLikeAnyUsersPeer`, which failed without the fix.

**Cost.** Each simulated host now has the election's state and timers.
