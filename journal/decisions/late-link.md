# A link that comes up after the process

## Problem

In `real-morning` a restarted machine's link comes up 0 to 15 s after the peer, the peer handles inputs up to 150 ms late, and
5% have lost their state. `time_to_callable_p99` must be at most 3 s from the link. The emulator does not announce the link,
as a modem that boots after its computer would not either.

A device must tell its own dead link, where retries cost nothing, from a silent directory, which its back-off protects.
It asked two cached supernodes each second, and retried its sign-in when one answered after three silent rounds.

## Steps

Simulated, 6,000 clients, the first 200 s, one seed; the times run from the link to the grant, as median and p99.

| Step | With state, UDP | With state, TCP | State lost | Callable, p99 |
|---|---|---|---|---|
| A device without a cache probes a replica each second, not each fourth | 0.97, 2.82 s | 1.18, 2.81 s | 1.56, 20 s | 3.79 s |
| Three supernodes, one silent round; probes also over TCP; one attempt without back-off | 0.89, 2.51 s | 0.99, 2.91 s | 1.50, 4.7 s | 3.58 s |
| The handshake's cookie counts as the answer, and the proposed supernode's handshake restarts | 0.69, 1.59 s | 0.80, 1.84 s | 1.55, 3.4 s | 2.98 s |
| Replica probes start 300 ms apart; the sign-in goes to the replica that answered | 0.69, 1.57 s | 0.81, 2.01 s | 1.19, 2.4 s | 2.98 s |

On real processes on eight machines the p99 was then 3.47 s. The slowest starts were busy hosts with a slow access link, which pay
about six round trips. Three more steps, on seed 2, where the p99 was 3.05 s:

| Step | Link to grant | Grant to attachment | Callable, p99 |
|---|---|---|---|
| Before | 0.74, 1.75 s | 0.29, 0.91 s | 3.05 s |
| A resume opens links to three supernodes and proposes them, not one | 0.74, 1.73 s | 0.25, 0.84 s | 2.86 s |
| The cache is stored each minute, not each five, so fewer proposals are dead or full | 0.74, 1.71 s | 0.21, 0.78 s | 2.79 s |
| A round's three probes are 165 ms apart | 0.70, 1.69 s | 0.21, 0.75 s | 2.73 s |

The last column has 520 samples and varies by about 0.2 s between builds; the others have 1,550.

Three faults showed on the way:

- A device without state or UDP probed replicas only over UDP, and so waited for its back-off: the 20 s.
- The probes rotated the preferred replica, so the resume then went to a distant or dead one.
- If the link came up just over a second before an attempt's deadline, that attempt could fail and draw a back-off of up to 24 s.

Probing after one silent round made devices that waited for a booked slot probe a saturated replica. A unit test of admission
caught it; a refusal now stops the probes.

Sending the resume itself as the probe would save one more round trip. It was not built: in a cold start every cached supernode is
dead and a flooded directory is silent, so every device would take itself for cut off and retry without back-off.

## Timers from round trips

At a round trip of 1.2 s, fixed timers sent a permit request at four steps, and also over TCP and a tunnel, before its answer could arrive.
Now each path's estimator gives one timeout, and a path without a sample uses the estimate over all of the peer's paths. That estimate
never falls below the old default of 220 ms, because the nearest replica says nothing of the next supernode. The second transmission of a
directory request still leaves after at most 300 ms: at 1.2 s, waiting for a true timeout would fail the call.

The NAT mapping test had a fixed margin too. A distant client failed it, and then sent keepalives three times as often.
