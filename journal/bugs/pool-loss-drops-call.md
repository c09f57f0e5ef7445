# A call was silent for 10 s after the loss of the whole pool

**Found by** a model, with `simulate scenarios/cases/pool-loss-drops-call.toml --media-sample 0.1`.

**Causes,** from traces of each call that had no path.

1. Every relay and spare was dead. Each end had a new relay after 3 to 5 s, but could name it only by a signal. That needs the other end to attach and update its
   location hint, and this end to fetch that hint, at intervals that had grown to 4 s.
2. The directory lists a dead supernode as on time for 7 s, so a sample of eight could have no live one. The next came 2 s later.
3. An end released its only live relay to try another address.
4. A spare could grant a reservation and then die, within the second that the failure took.

## Options

| Option | Result, on seeds 827032 and 1 to 5 |
|---|---|
| Version 0.2 | One drop. Silences of running calls: median 4.8 s, p90 6.2 s, longest 12.8 s |
| The low rate alone | Two drops |
| One ordered list of relays that both ends derive | Not built. A list agreed during the call dies with the pool, as the spares do. Afterwards the ends have independent caches of 16, so no common order exists, and trying all is cheap. |
| Signals to random known supernodes, and lookups that restart on a new attachment | Two drops. Both need the other end to have attached, and most draws were dead. |
| The rendezvous, and the fix of cause 3 | Median 4.7 s, p90 5.7 s, longest 10.3 s |
| And the last reporter in each sample | No drop. Median 4.4 s, p90 5.6 s, longest 9.9 s |

The rendezvous keeps the aim of the list, a meeting without a signal: both ends derive the *token* for any address, instead of the addresses. With cause 4 fixed too,
eleven seeds had no drop, and their longest silence was 9.4 s.

**Tests.** `CallTest.EndsMeetInANewPoolWithoutASignal`, `RelayTest.RendezvousReachesOnlyTheOwnerAtABoundedRateWhileItsReservationLasts` and
`SupernodeSampleTest.NamesTheFirstSupernodeOfANewPoolAmongTheDeadOnes`.

**Cost.** An end without a path sends up to 16 datagrams a second for 10 s, and two afterwards, also if the other end has crashed.

## Ends on slow uplinks

After other changes, the scenario's own seed dropped its call again. Each of the longest silences had an end with 35 to 55 kbit/s of free uplink. Its audio, states and signals for dead
supernodes displaced its requests to the directory. These runs have cross traffic of 85 to 95% on half of the hosts, and last 40 s:

| Seeds 1 to 4 | Dropped calls |
|---|---|
| As above | 4 |
| A probe of 62 bytes precedes the state; a relay is offered only once granted; audio yields after 1 s | 3 |
| And no other request for 3 s while the end joins a new relay of the other | 2 |

The scenario itself then kept all seven promises on its own seed and on seeds 21 to 25; its longest silence was 7.3 s.

## Ends that had a backlog

A model ran real peers over an emulated link: a TCP end with 54 kbit/s, and a new supernode 3 s after the loss of the pool. The call was silent for 10 s with an idle
uplink, against 4 s without the earlier backlog. Packet traces showed four causes.

1. Pacing cut the rendezvous to one probe in 2 s, at both ends. Now only the slow end is limited, to four a second.
2. Probes of the other end's dead spares took 20 kbit/s for ever. They now back off to one in 5 s.
3. Two or three serving supernodes took every turn of the search, so the ends could miss each other for good. They now get every second turn.
4. The queue had inflated the round trips, so dead attachments counted as healthy for over 10 s, and the end never asked the directory. It now pings them, and
   asks if none answers within 1 s. Fetching a sample from the call was rejected: a late request would overwrite a newer location hint.

| Change | Longest silence of 16 seeded calls at 30 kbit/s | At 54 | Real TCP end at 54 |
|---|---|---|---|
| None | Two never resumed | 7.9 s | 10, 10 s |
| 1 for both ends alike, and 2 | 8.5 s | 6.4 s | |
| 1 to 3 | 7.9 s | 6.2 s | 6, 8, 11, 11 s |
| 1 to 4 | The fixture has no attachments | | 6 to 7 s in six runs |

With 1 to 3, `scenarios/cases/pool-loss-slow-ends.toml` dropped 6 of 389 calls on seeds 1 to 4, against 13 of 387. Change 4 left seeds 1 and 2 at two each.

Any change reorders these runs: one intermediate build dropped a call of `pool-loss-drops-call` on its own seed, and the final one does not. The final one drops
one of `split-group-presence` on seed 2 instead of seed 4, and 11 of 394 of `pool-loss-slow-ends`. So the gain is shown on real processes and in the unit fixture, but not in simulated storms.

**Withdrawn.** In three traces the slow end heard the other 2 s before it was heard, so commit 0d67a3a sent no copies to dead relays once another path delivered. `pool-loss-slow-ends` then dropped
10 of 386 calls, which is no gain, and the test of supernodes that are short of CPU time missed its amplification of 1.5 by 0.001.

**Cost.** On five seeds of that test's scenario, the amplification rose from 1.20 to 1.24. It varies between seeds by far more.

**Tests.** `SlowPoolLossTest` and `PoolLossTest.ClientWhoseCallFindsNoRelayAsksBeforeItsAttachmentsAreOverdue`.

**Open.** At 20 kbit/s and below, states, signals and handshakes still fill the uplink: `VerySlowPoolLossTest.ExpectedFailureCallIsNeverSilentFor10Seconds`. The calls that
`pool-loss-slow-ends` still drops were not traced by packet; its slowest ends have 30 to 85 kbit/s, and also attach and resume. One budget for all that an end sends without a path would be the next step. A relay-only end does not search.
About 2% of the calls of `pool-loss-drops-call` still fail, because they are dialled while no supernode is known.

## One request at a time (failed)

A dropped call of `pool-loss-slow-ends` was traced by packet. Its slow end had 53 kbit/s over TCP, and offered up to 310 while it had no path: copies for dead relays, signals to three routers and
through three attachments, and parallel handshakes. Its pacing had expired, because no report of a backlog can arrive without a path. The ends met after 5 s, but the uplink had
dropped segments of the new relay's connection, which then stalled for 4 s more.

"Try one request at a time for an end with a slow uplink and no path" has these changes, and was reverted. The fixture's column has the calls of 24 with a silence of 10 s at 15 kbit/s, over UDP and TCP.

| Change | Fixture | Dropped calls of the scenario |
|---|---|---|
| None | 10, 17 | 7 on seeds 1 to 4; in a later build, 10 on seeds 1 to 8 |
| One reservation at a time | 8, 14 | |
| Probes of silent relays back off | 7, 15 | |
| One signal at a time | 10, 13 | |
| The limit does not rise | 10, 18 | |
| Half as much audio | 6, 17 | |
| Those five | 9, 12 | |
| Pacing, the low rate and one copy, if the end was congested | | 2 on seeds 1 to 4; in the later build, 10 on seeds 1 to 8 |
| The same, only after a backlog of 1.5 s | 10, 13 | 10 on seeds 1 to 8 |
| The first of these two, and the five | | 4 on seeds 1 to 4 |

The gain of the first four seeds was noise. The call's share is only part of the load: attaches, the directory's requests and retransmissions of links also fill the buffer. Not tried: an
`UplinkScheduler` for every client, at the rate that its call has measured.
