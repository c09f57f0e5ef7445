# The checker excused late ends of replaced sessions

**Found by** a model, in the [audit](../results/audit.md). The 5 s rule excused an end for 30 s after any regained path, and any end
whose primary was cut off from the directory.

**What that hid.** Without the first excuse, `tests/mutants/takeovers.toml` failed on 7 of 120 seeds, and 3 of those also
with it: a device reported `superseded` after 5.3 to 14 s. Supernodes leave there all the time. The device's hint named
none of its attachments, so its notice depended on the index, whose lookups failed or were stale.

| Change | Failed seeds of 120 | `directory_amplification` in `real-morning`, 3,000 clients |
|---|---|---|
| Validation after 5 s of silence, and no acknowledgement of a lookup without a session; not kept | 7 | |
| A client updates its hint whenever that names none of its attachments; not kept | 0 | 1.92 |
| The same, once three attachments have failed since the hint was set | 0 | 1.43 |

The first row is the run described above; the unchanged program failed on 4 of 48, at an amplification of 1.23. The second
row also failed the bound of `test_supernodes_that_are_short_of_cpu_time_do_not_collapse`.

The last row was kept. `TakeoverDeadline.DeviceMustLearnAfterItsSupernodeIsReconnected` and
`AttachmentsTest.UpdatesAHintWhoseSupernodesItHasLostOneByOne` failed before it.

## Supernodes that are cut off from the directory

With both excuses removed altogether, `tests/mutants/scenario.toml` failed on 10 of 48 seeds. Some of those ends had no
path at all. The others had four causes.

| Cause | Fix | Test that failed before |
|---|---|---|
| No supernode reached the directory, or none was alive, but the device did | A supernode tells its clients that the directory is silent, and they poll it. So does an end of a call without attachments | `CutOffPoolTest`, `DirectCallEndsAlthoughEverySupernodeIsDead`, `DeviceThatReturnsInAnOutageLearnsWhenTheDirectoryIsBack` |
| Only peers that do not serve reached it | A lookup that no supernode acknowledges also goes to those | `EligiblePeerPassesTheNoticeToSupernodesThatAreCutOff` |
| A returning device reached no replica, and its validation used no tunnel | It uses its attachments' tunnels | `ReturningDeviceThatReachesNoReplicaValidatesThroughItsSupernodes` |
| The new device published at a member that had not loaded the old record, so nobody told the old one | A member that replaces the record of its own client tells it | `ServerTellsItsClientOfASuccessorThatPublishedAtAnEmptyMember` |

The checker now accepts any of three sources: the primary, another supernode, or the device itself. With no allowance
for a supernode that has just joined, 1 of 96 seeds failed. There the device's only supernode had been frozen while the
others were promoted, and knew none of them.

Two testers then broke the polls on real processes. They never tried TCP, and the one after the route's repair was neither
tunnelled nor repeated. `DeviceWhoseUdpToTheDirectoryIsBlockedPollsOverTcp` and
`DeviceThatOutlastsTheNoticeLearnsWhenOnlyItsSupernodesAreReconnected` failed before those fixes. In an outage of the directory,
each polling client now also tries a TCP connection.

## What remains, and why

- **A large pool of which no eligible peer reaches the directory.** The directory cannot send to a client behind a NAT, so
  the client must ask, every 4 s. That is 2 million requests a second at 8 million clients, ten times a replica's
  capacity, and supernodes see the same silence in every outage of the directory, which would then return to that load.
  The polls are therefore limited to about 1,000 a second, and as many again for calls. That keeps the deadline up to 15 supernodes, and for
  calls nearly so up to 150, where a client can take 14 s to hear of the silence. The limit is a cautious choice; only the need for one is proved.
  The last section has the outcome.
- **A supernode counts as a source 30 s after it and the primary began to serve together.** Before they have met, no message
  passes between them. They meet by random gossip, so 30 s is an allowance, not a bound.
- **30 s after a regained path, only if the directory may have had no leader**: half of the replicas were faulty, or a
  fault began or ended in the last 30 s. The history does not show when an election or a replay ended.

## Cost

A supernode of a pool of up to 15 reports every 1 to 2 s instead of 4, so that it notices the silence in time. Two additive
fields. Simulated at 2,500 clients, seeds 1 to 3; no call was dropped.

| Scenario | `directory_amplification` before | After | `time_to_callable_p99` before, s | After |
|---|---|---|---|---|
| `sharp-storm` | 1.12, 1.06, 1.31 | 1.03, 1.03, 1.09 | 1.3, 1.3, 1.5 | 1.1, 1.2, 1.4 |
| `pool-loss` | 3.28, 2.81, 2.83 | 2.50, 2.93, 2.56 | 1.6, 1.3, 1.5 | 1.7, 1.7, 1.5 |
| `cascade` | 1.40, 1.18, 1.54 | 1.14, 1.82, 1.45 | 1.3, 1.2, 1.4 | 1.2, 1.3, 1.4 |
| `directory-outage` | 1.45, 1.33, 1.39 | 1.45, 1.34, 1.38 | 7.6, 0.5, 7.7 | 7.8, 1.1, 8.5 |

That metric counts sign-ins and requests for supernodes, not polls or reports.

## Outcome for large pools

The first remainder assumed that each client must fetch its own notice. Any client can fetch anyone's. The polls, at 1,000 a second, already
exist; their replies now hold up to four notices that no supernode has taken after three transmissions, and the client passes them to its supernode for the usual lookup.
So a larger network delivers sooner, and the directory gets no more requests. A feed that each supernode polls through chosen clients, at 20,000 requests a second, was not needed.
A notice is offered again after each transmission, because its client may drop it. The directory never sends to that client unasked.

`AnotherClientCarriesTheNoticeIntoACutOffPool` failed without it. It has six supernodes; no large pool was simulated.

The interval of the polls assumed 200 clients for each supernode, so a pool with few clients polled more slowly than the budget allows, and heard late
that the directory was silent. On real processes with 20 supernodes, the replaced device published presence for over 5 s in 5 of 11 takeovers, and for up to 9.6 s.
Now a supernode that finds the directory silent states its count of primary clients, and the pool's size times that count replaces the assumption.
Each supernode's clients so get an equal part of the budget. In a pool of over 15, those of one that holds far more than the mean poll more slowly than an exact count would allow.
A supernode for which that product is at most 3,000 reports at every tick, which is at most 3,000 reports a second in all.
`DeviceOfALargeCutOffPoolPollsInTime`, with 58 supernodes, failed before; `ClientsOfALargeCutOffPoolPollAThousandTimesASecondInAll` checks the budget.
The checker still requires the device's own polls only up to 15 supernodes.

**Limit.** If only the replaced device reaches the directory, the news can only answer a request of its own. It sees the same as in an outage of the
directory, in which all clients poll, so its interval is at least the population divided by the polls that the directory can afford. For any finite directory some population exceeds 5 s.
The budget of 1,000 a second is a choice.

**Cost.** A poll is padded by 364 bytes, since no reply is larger than its request. Any client can see who has signed in while no supernode takes that notice, and can
delay the delivery by polling for notices and dropping them.

That limit holds only for polling. The directory could push a notice to the address of the session's last request, if each client kept that NAT mapping open with packets that need not reach a replica. It would have to hold an
address for every session. That was not tried, so it is a known issue: `SessionValidatorTest.ExpectedFailureOnlyClientThatReachesTheDirectoryLearnsInTime`.
