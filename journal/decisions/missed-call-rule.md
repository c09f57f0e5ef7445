# A dial is missed unless the callee's user has reacted

**Problem.** Outside testers (models) lost missed calls in six ways. In five, a program ended the ring with the signal of a user's decision, `HUNG_UP` or `REJECTED`. The caller then reported nothing, and the callee's report either
voided the call or stayed on a device that never sent it.

**The rule.** Only `answer`, `reject` and `hang_up` of a user send those two causes. Every other end of a ring has another, so both ends report it, and either report suffices. A report is stored as soon as a kill would lose it.

| End of the ring | Cause on the wire | Listed as |
|---|---|---|
| The callee's peer or gateway stops | `SIGNED_OUT` | `no_answer` |
| A phone rings, and fails with anything but 603, 607, 486 or 600 | `NO_ANSWER` | `no_answer` |
| A phone does not ring, or has no registration | `NO_ANSWER` | `offline`, because the callee's reason wins |

No message changed, and callers of version 0.3 report both causes.

| Other option | Why not |
|---|---|
| The caller reports every `HUNG_UP`, and the callee's report voids it | A declined call is listed whenever the callee's report is lost, which is the fault in question |
| Store a report at every dial and ring | Two more writes at each end of every call. A kill before the erasure is durable would list an answered call |
| The gateway hides the ring until the phone sends 180 | The permit and the ring belong to the peer, which would need a new stage. The caller's outcome would only change its name |

**Cost.** A dial that lasts 3 s without a ring writes `missed-calls` once more. An answer that no audio of the caller confirms within 1 s is reported then, not at the call's end, so a caller who starts muted adds one report.
A phone that unregisters and registers again at once needs a resume.

**What remains.** A report that only a lost state directory holds, and a ring during which both ends are killed. A callee that is killed within 1 s of an answer which its caller never hears of has the call listed.
