# An outside test of the gateway, missed calls, audio files and presence

A model that had not seen the code tested d9dbebdc on real processes for 28 minutes, with one replica, on 32 cores at a load of 25 to 135. It read source only after a find.
The later runs had the fix below.

## Finds

| Find | Outcome |
|---|---|
| **Audio reaches the wrong user** (4 of 4 runs, with 8, 300 and the default 2,000 ports). A call outlasts one rotation of `rtp_ports`, which failed dials advance too, and is muted when the gateway is killed. The first call after the restart gets its port. The old phone sends first, and the new callee hears it until the new phone sends. With one dial fewer, nothing leaks | Fixed, [below](#the-port-of-a-long-call) |
| A `reject` as busy that crosses the caller's `hang_up` is listed as `no_answer` (4 of 37 races in the first run). The call is listed once | Open. The directory keeps the reason of a dial's first report, and a correction would change the replicated state machine. `ExpectedFailureRejectionAsBusyAfterTheCallersReportIsListedAsBusy` shows it |
| After a newer login elsewhere, `place_call.py` fails once with `not_signed_in` instead of reading the password | Fixed: 8 of 8 runs then signed in. The first attempt asked `get_status`, which can still name the user right after `superseded` |
| `place_call.py` finds a missing output directory only after the callee has answered, prints an empty error for an empty input, and a traceback on SIGINT | Fixed |

The fixes of `place_call.py` were checked by runs of the example, and have no regression test.

## The port of a long call

The gateway stored only the last port that it had taken, and continued after it. The next port can belong to a call of the previous rotation.
The file now has a flag for each port, which is set from its use until the running process binds it again. A start binds the ports without a flag first, and clears none, so a second
restart keeps the order. `PortOfALongCallIsUsedLastAfterRestarts` failed before the change, and the same four runs no longer leak.

What remains: such a port is used again once the spare ports are, so after about 256 calls by default, or a whole rotation if `rtp_ports` is smaller. A leak then needs a call from the same IP address, and a
phone that has stayed silent until then. The same holds without a kill. In one run the muted phone ignored the gateway's OPTIONS, which ends its call after `media_timeout`, and the 2,000th call after
its own got 0.3 s of its audio. Accepting only the source port of the SDP would prevent that, but breaks phones behind a NAT.

## What held

| Area | Tried |
|---|---|
| Old RTP streams | 16 cases, before and after the fix: a phone that sends, is silent, holds or sends once a second; a new call in each direction; RTP before the answer; up to 8 kills; an erased state directory |
| Hold | 168 random changes from both ends, with `sendonly`, `inactive` and 0.0.0.0; a call that starts on hold; a hold beyond `media_timeout`; a refused re-INVITE |
| SIP signals | Eight failure statuses with and without 180; letter case of trunk and phone names; 441 races of CANCEL, BYE and final responses with commands |
| Secrets | About 140 bad proxy URLs, options, TOML values, key files and input lines, and a proxy that echoes the credentials. Only a secret that is written as a TOML key is printed, as an unknown key |
| Missed calls | 700 calls with races of `reject`, `answer`, `hang_up`, blocks and the call policy; 184 that rang through witnesses without the directory; an unblock between a dial and its report |
| Call reports | 11 deletions by the device, another device or the operator, also during a call, a dial or a pause. The next owner's session got no report |
| Audio | Four WAV formats; damaged files; an absent device; ALSA and libsndfile replaced by an empty file or a library without their symbols |
| Presence | 318 rounds of list changes and kills of up to all of 3, 4 or 20 supernodes. Each display was right within 36 s of the round's last change or restart |

An `answer` that the caller's hang-up overtakes fails with `unknown_call`, and the call is listed as `no_answer`, even if the caller has seen it connect.

Two mistakes of the test: without witnesses, no call rings during an outage, so the first outage runs raced nothing and were repeated with 64 supernodes. And the run with the ignored OPTIONS first looked like a failure of the fix.

Not tried: a real NAT, packet loss, a real sound card, a machine on which the libraries are not installed at all, and several replicas.
