# A deleted account's requests still entered the log

**Found by** a model that read the code, and reproduced by an outside tester, also a model. It replayed a ring's permit requests after `delete-account`, 900 times a second from each of four addresses. Each added 37 bytes to the log.

**Cause.** A replica compared the session with its row only for writes and the presence. It proposed every other command, which the log then ignored. And the limit of requests is keyed by an unvalidated source.

**Fix.** The request of a session that the replica's row does not accept is a read. If that read shows that the replica had lagged, it proposes the command then. A withheld permit is never granted.

Past 2,000 requests a second, a session's requests over UDP need a cookie. A replay from another address cannot have one, and the user's own device pays a round trip. A plain limit for each user would let a replay refuse that user's permits.

The tester's script now measures 4.5 bytes for each request, as for a read.

**Cost.** A row lookup for each command, and a token bucket for each request; neither was benchmarked. A session's first command takes two log rounds at a replica that has not applied its sign-in.

**Tests.** `EndedSessionTest`.
