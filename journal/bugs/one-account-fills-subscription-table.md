# One account filled a supernode's subscription table

Found by a model, as a tester. An account that neither attached nor served took all 300,000 subscriptions of each
supernode in seconds, and two new users never saw each other online.

**Cause.** A member treats every link with a ticket as a poller, and had only totals. Checking the view would not help,
since any account can join it.

**Fix.** Each request between supernodes is charged to the account of its link. One without a ticket is dropped.

| Resource | Quota of an account |
|---|---|
| Subscriptions | 100,000. A full table erases closed streams, or else evicts an account with at least 9,375 and over twice the requester's |
| Streams | 16, and two for each hosted group. The Checks of 2,048 empty streams had stopped presence too |
| Responses | Half of the index's uplink. They do not wait for the budget, so a flood of lookups had suspended all updates |
| Verifications of records and tickets; scans | A `SharedRateLimiter`, as for [links](one-account-fills-link-table.md) |

**Test.** All six cases of `PresenceQuotaTest` failed before the fix. The limiters of tickets and scans have no test of their
own. On three cores the tester's script prints `holds` even without the fix, so its verdict is no evidence.

**Cost.** A poller above a quota is refused, and moves to another member.

## Many accounts at one address

A model suspected it, and it repeats in simulation. 60 accounts of 5,000 subscriptions each filled the table, and none was large enough
to be evicted. They also evicted an honest poller of 20,000, which had over twice as many as each of them.

A full table now first evicts the largest streams of the IP address with the most subscriptions, if it has over twice the requester's.
An account at another address is evicted only if it has over twice as many as the requester's whole address. A fixed limit for the clients at one address
[refused honest users](address-quota-freezes-presence.md), and was replaced. The responses to the supernodes at
one address get three quarters of the index's uplink; four accounts had taken all of it. They get about 150 streams, and
half of the reserve of verifications and scans, which 64 accounts had exhausted.

**Tests.** The six cases of `PresenceQuotaTest` that then had `OneIp` in their names failed before.

**Cost.** Users at the attacker's own address are not protected, and neither
is anyone from an attacker with several addresses.
