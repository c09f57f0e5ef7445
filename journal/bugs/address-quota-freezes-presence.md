# The quota of an IP address froze the presence of honest clients

Found by a model, as a tester; a regression of e120890. Past 60,000 subscriptions at one address, clients saw nobody or kept
showing `online`, although the table was 80% empty. Their retries took up to 6.3 Mbit/s.

**Cause.** The fixed limit kept a server within its own quota at the members, but counted subscriptions where that quota counts
distinct users. A refused client kept its held versions and left the server. Each accepted publication reset its backoff.

**Fix.** The limit is gone. A server's table also counts as full at 95,000 distinct users in one group (in one quarter of the
ids past depth 2), or at 280,000 in a pool of one group. Only then does the largest address yield. In its own member's table a
server may evict any address with 9,375 subscriptions.

A refusal for lack of room has the new field `is_over_quota`. The client then keeps an empty stream, through which it still
publishes. It tries the next attachment after a backoff that grows to 30 s, and shows its contacts as `offline` 30 s after the
first refusal, unless a server has accepted its whole list.

**Tests.** In `PresenceQuotaTest`, `ClientsOfOneIpAreNotRefusedWhileTheTableHasRoom` (12 of 50 were accepted) and
`RefusedClientBacksOffPublishesAndShowsNoStalePresence` failed before. Three more cases check what the limit protected, and replace
`ClientsOfOneIpGetAFifthOfTheSubscriptions`, which required the bug.

**Cost.** Two timers in each client. A refused client does not watch its call party either, and each move publishes a record.
By reasoning: an older client, or one refused by an older server, still keeps its last presence. An address with at least half
as many subscriptions as the largest is refused by a full table. A member that hosts several groups can still refuse a server.
