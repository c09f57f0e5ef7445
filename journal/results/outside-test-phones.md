# An outside test of the gateway, missed calls, audio files and presence

A model that had not seen the code tested d9dbebdc on real processes, with one replica, on 32 cores at a load of 80 to 135. It read source only after a find.

## Finds

| Find | Outcome |
|---|---|
| **Audio reaches the wrong user** (2 of 2 runs). A call outlasts one rotation of `rtp_ports`, which failed dials advance too, and is muted when the gateway is killed. The first call after the restart gets its port. The old phone sends first, and the new callee hears it until the new phone sends. With one dial fewer, nothing leaks | Fixed, [below](#the-port-of-a-long-call) |
| A `reject` as busy that crosses the caller's `hang_up` is listed as `no_answer` (4 of 23 races). The call is listed once | Open. The directory keeps the reason of a dial's first report, and a correction would change the replicated state machine. `ExpectedFailureRejectionAsBusyAfterTheCallersReportIsListedAsBusy` shows it |
| After a newer login elsewhere, `place_call.py` fails once with `not_signed_in` instead of reading the password | Fixed: 8 of 8 runs then signed in. The first attempt asked `get_status`, which can still name the user right after `superseded` |
| `place_call.py` finds a missing output directory only after the callee has answered, prints an empty error for an empty input, and a traceback on SIGINT | Fixed |

The fixes of `place_call.py` were checked by runs of the example, and have no regression test.

## The port of a long call

The gateway stored only the last port that it had taken, and continued after it. The next port can belong to a call of the previous rotation.
The file now has a flag for each port, which is set from its use until the running process binds it again. A start binds the ports without a flag first, and clears none, so a second
restart keeps the order. `PortOfALongCallIsUsedLastAfterRestarts` failed before the change, and the same two runs no longer leak.

What remains: such a port is used again once the spare ports are, so after about 256 calls by default, or a whole rotation if `rtp_ports` is smaller. A leak then needs a call from the same IP address, and a
phone that has stayed silent until then.
