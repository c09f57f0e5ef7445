# The low rate

**Problem.** A call had all of its frames or about five a second, which is no speech. That was the answer both to
[a slow uplink](../bugs/K37.md) and to [a full pool](../bugs/calls-drop-in-saturated-pool.md), and it made relays
[keep a third of their uplink](../bugs/relay-admission-reserve.md) from new calls. Headers are 66 bytes a packet, so a smaller frame alone
gains little: 20 bytes every 20 ms still take 34 kbit/s.

## Options

| Option | Verdict |
|---|---|
| The application encodes 120 ms Opus packets | Not built. Every receiver would have to decode them, and a program of 0.2 expects 20 ms. The harness's meter would change too. |
| The application shrinks its frames, and the peer packs six | Chosen. It costs 6 bytes a packet more. Receivers, sequence numbers and the meter are unchanged, and a program that ignores the event gains from the packing alone. |
| A ladder of rates | Not built. Each step needs its own probe, and a relay's charge would vary. |
| An `EventKind` for the rate | A program of 0.2 would get an event that it does not know, so it is a handler of its own. |

**At a relay,** all calls get 30 kbit/s first, and then as many as possible 135. It so carries 4.5 times as many. A call whose
application ignores the event says so (`RelayType::fixed_rate_data`), and is asked last. A modified client can claim that falsely; it then
keeps what every call had before, at the cost of another call's quality.

**The harness's voice** shortens its frames on the event. The meter still counts each frame of 20 ms, from the time at which the application passed it, so
the wait for a full packet counts as delay. The load that stands in for a muted call follows the frame size of each direction.

## Results

`SlowUplinkFixture`, 150 s each: one-way delays of 15 and 90 ms, buffers of 100, 191 and 1,000 ms, one or both ends slow, with and without the death
of the relay. Each cell has the mean share of the caller's frames that arrived, and in brackets the calls of 24 with a silence of over 10 s.

| Free uplink, kbit/s | 8 | 11 | 15 | 20 | 27 | 45 |
|---|---|---|---|---|---|---|
| Follows the event, UDP | 19% | 31% | 43% | 91% | 93% | 91% |
| Follows the event, TCP | 19% (**8**) | 42% (**2**) | 65% | 88% | 92% | 96% |
| Ignores it, UDP | 12% (**1**) | 17% (**1**) | 23% (**1**) | 31% | 41% | 69% |
| Ignores it, TCP | 7% (**11**) | 13% (**6**) | 21% | 31% | 45% | 75% |

Version 0.2 delivered about 40% over UDP and 28% over TCP at 27 kbit/s.

## What failed

- **Accepting the low rate at once, alone.** The relay's notice made the new path unhealthy, so each end replaced it before the other had joined, for ever.
  A call without a path now keeps such a relay.
- **Revoking a standby without room.** It cost a round of spares, or a signal. The standby now carries the call at the low rate.
- **The search for a better relay.** It changed the offers seven times a second, and those states took 18% of the frames from the relay's allowance.
  A limited call now asks once a second, and offers a relay only after the grant.
- **Packets in turn on all paths** during a search. Behind a queue of 3 s, they went to relays that the other end had released.
- **A wrong guess:** that returns to the full rate failed slowly because the reports were lost. The queue in fact grew for 12 s without loss. A queue that comes back
  after a return now ends the return, unless it had never drained. Without that exception, an upload kept the call at the low rate.
- **Four changes for the slowest links,** each alone, by the calls of 288 with a silence of over 10 s at 8, 11 and 20 kbit/s. None: 53. Single frames for large ones: 43. One
  rendezvous datagram a round: 49. One spare every 2 s: 48. A relay replaced every 40 s, not 8: 19. The second and the last were kept.

## Cost

Up to 120 ms of delay, and narrowband sound. Calls that had room lose quality so that others continue. A return to the full rate that fails can lose a second of speech, once a minute.
The receiver of the low rate notices a dead path after 2.3 s. Behind a full uplink, a dead standby can stay for 40 s.

## The encoder kept its bandwidth

`Codec.FollowsTheRateInBothDirections` failed on Debian 13. After a fall from 60 to 20 bytes, SILK stayed in wideband throughout a steady tone, and muted frames: 8 of 15 sampled ones had under
40% of the amplitude with libopus 1.5.2, and 1 with 1.3.1. A lower `OPUS_SET_MAX_BANDWIDTH`, or another `OPUS_SET_SIGNAL`, changed nothing. After `OPUS_RESET_STATE`, each had 94% or more in both versions.
The reset's one discontinuity was not listened to.
