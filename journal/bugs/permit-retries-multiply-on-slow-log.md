# On a slow log, a ringing call proposed 20 times as many permit commands

**Found by** an outside tester, a model. With 0.4 s each way between the replicas, one ring caused 11 to 12 permit commands a second, against 0.6 on fast links. No answer was wrong.

**Cause.** A client could not tell a slow commit from a loss. `PermitRenewer::ask_directory` started a request every 0.4 s, each was retransmitted to the next replica up to seven times, and every copy became a command. Validations, role reports and writes had the same copies.

**Fix.** A replica with a slow log says that it has the request, and shares one command among its copies. The client then stays with that replica, and a ring asks once a second. [The decision](../decisions/slow-log-copies.md) has the options and figures.

**Cost.** Up to 11 bytes of padding for each request that becomes a command. On a slow log, a client no longer finds a faster replica by its retransmissions.

**Tests.** `CommitLatencyTest` and `SlowLogLoadTest`.
