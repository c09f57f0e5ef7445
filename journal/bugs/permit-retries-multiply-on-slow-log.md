# On a slow log, a ringing call proposes 20 times as many permit commands

**Found by** an outside tester, a model. With 0.4 s each way between the replicas, one ring causes 11 to 12 permit commands a second, against 0.6 on fast links. No answer was wrong.

**Cause.** `PermitRenewer::ask_directory` starts a request at each retry interval, and cancels none. Each is retransmitted, and `SessionService::build_command` makes a command of every copy.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailureRingOnASlowLogCausesAtMostFivePermitCommandsASecond` is expected to fail. Its commits take up to 4 s.
