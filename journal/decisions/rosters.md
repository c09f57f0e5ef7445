# How the directory keeps rosters, and what takeovers pay

## Decisions

| Question | Chosen | Rejected, unbuilt |
|---|---|---|
| Who starts an exchange | Replicas; a witness only answers | Witnesses that poll need replica addresses, fail-over and timers, and a fence needs a push anyway |
| Where an unfinished fence lives | A stored table of the unfinished ones | A `fenced_epoch` in each row: the row fills its cache line |
| When a grant may leave | At the 21st acknowledgement, unless parties must be told | After the fence's end has committed: one more commit for each takeover |
| Tables before or after the roster's commit | After. A roster without a lease can end at once, so it blocks nothing | A nominated state before the commit: a second kind of roster |
| Who does the work | Every replica, in turn by rank, with conditional commands | A leader: another election |

## Measurements

`cedarline simulate`, with 4,000 online and `traffic.second_device_logins_per_user_hour=3`: 400 to 660 takeovers a run. Seeds 111 to 113 were not used for tuning.
"Without" is a build from earlier that day whose directory creates no roster. A takeover lasts from the command to `signed_in`. Times are in seconds.

| Scenario | Median | p99 | Longest | Over 5 s | Without: median, longest |
|---|---|---|---|---|---|
| `sharp-storm` | 0.41-0.42 | 0.74-0.83 | 2.4 | 0 | 0.26-0.27, 2.4 |
| `pool-loss` | 0.41-0.43 | 0.89-2.3 | 3.9 | 0 | 0.28, 2.4 (one seed) |
| `flash-storm` | 0.87-3.7 | 37-44 | 51 | 33-49% | 0.59, 3.1 (one seed) |
| `patch-morning`, 3,000 online, one login an hour, one seed | 0.40 | 0.77 | 2.3 | 0 | Not run |
| `real-morning`, the same | 0.87 | 22 | 24 | 11% | Not run |

The median rises by 0.15 s. That is one round trip to the 21st nearest of 31 members, on links of 20 to 200 ms; the median round trip is 0.11 s. In `flash-storm`, 90% of the members are
down for 15 to 55 s, and each then waits 15.9 s. The user has no session meanwhile if the login has committed: with this many takeovers, 0.4-2.5% of its calls failed, against none without rosters.

`cedarline up --supernodes 64` was ready after 10 s and had coverage 1 after 22 s, on four loaded cores. Ten of those seconds are the time that `status` allows supernodes to fetch a roster.

## Wrong guesses

The unit tests passed with each of these.

| Seed 102 | Cause | Fix | Over 5 s |
|---|---|---|---|
| `sharp-storm` | The first 21 answers often included one restarted member, and its wait became the retry-after | Silent members count as ready for the first 0.9 s | 25%, then 0 |
| `pool-loss` | Old members kept their places after they had promoted themselves, and died with the pool | Serving members are one failure domain | 43%, then 0 |

Both fixes were measured together. The refusals' retry-after times tell the causes apart.

Under 70% loss, the directory created and ended a successor every 2 s. No member hears of such an end, so the members reached their limit of rosters and dropped the live one. Creations now back off.

[Members that lose their state](../bugs/lost-witnesses-block-sign-ins.md) have their own entry. Nothing was measured with more than two shards.
