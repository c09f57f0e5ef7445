# Why contacts stayed wrong

Three cases broke `presence_lag` at 0306744. Each was traced with temporary prints in that commit, and
has a test that was seen to fail there. [presence-replication.md](presence-replication.md) has the redesign.

## Offline for good (`scenarios/cases/stuck-presence.toml`)

The watcher held revision 4 of user 9. Its server reported that as missing, which started a 25 s timer.
It then changed servers and subscribed with no version. The new server held revision 2, and sent it. The
client discarded it as older, and left the timer running. Revision 4 changed only the leases, so the
server never sent that. Both ends believed that they agreed, and nothing compared them.

The guess that the new server sends nothing was wrong. Test: `NewServersOlderRecordOfTheSameContentShowsAMissingContactAgain`.

## The tail at 8 million

A neighbor that was loading was marked as a background transfer, and then got nothing, fresh changes
included, while the sender had any other work. Traces of a small run showed 400 changes queued for one
neighbor. Loading members were also links of the gossip mesh, and served pollers that had passed over two others.

| One group of the design size, seed 1, warm-up 400 s | Samples over 60 s | Lag p99 | Lag max |
|---|---|---|---|
| 0306744 | 321 of 43,589 | 53.6 s | 146 s |
| Without that rule | 202 of 42,611 | 27.2 s | 145 s |

So this is one cause, and not the only one. The rest was not traced, and no history of the run of 8 million
exists. This benchmark is harsher than that run, which had 15 of 48,405: all 600 clients of a departed
supernode publish into one group. The first violations date from the warm-up; with 160 s of it there
were 1,633, in a variant of the patch that also kept churn from raising the rate.

Test: `BusyMemberSendsAFreshChangeToALoadingOne`, which passes at 0306744 once the rule is removed.

## Slow paths (`scenarios/cases/permit-expiry.toml`)

A subscription had one request of about 100 users in flight. A supernode with 1 s of extra round trip
watched 7,000 users in the only group, which takes 70 s. Every request had a fixed 3 s, and each timeout
or change of member started over: the trace shows five starts in 65 s. Requests are now pipelined, and
timeouts follow the round trip. Test: `LongSubscriptionLoadsOverASlowPath`.

## Found on the way

| Symptom | Cause |
|---|---|
| At 800 ms, users with long lists never showed as online | The list read had 4.5 s in all, and the presence key comes with it. A background read now has that for each page. |
| An invisible user could show as online after a restart | A presence file with a bad checksum counted as absent. It now reads as `invisible`. A deleted file cannot be told from a new installation. |
| Rapid `set_presence` commands got `storage_failure` | Each waited for its own fsync, behind all earlier ones. Those of one turn of the event loop now share a write. |
| `list_contacts` failed offline | It now replies from the cache, marked `cached`. A list change erases the stored cache first, so a crash does not leave one that lacks an acknowledged change; a power loss still can. |
