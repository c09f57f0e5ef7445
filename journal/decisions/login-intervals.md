# A login's date is an interval

## Problem

An outside tester, a model, broke "the newest login wins" in both directions: [an older login won 27 s later](../bugs/older-login-wins-on-slow-link.md), and
[a newer one got `superseded`](../bugs/lagging-replica-refuses-newer-login.md). Both treated an uncertain order as certain. [The earlier design](login-order.md) compared two points, and covered their errors by special cases.

## The rule

A date is a latest time and an error. The error is the transit of the challenge, which the device measures, plus twice the bound on the replica's clock skew. The log stores both.

| The pending login | Outcome |
|---|---|
| Its latest time precedes the stored login's earliest | `superseded` |
| Its latest time follows the stored latest, and its earliest precedes that by at most 250 ms | It proceeds |
| Otherwise, after at most one more challenge | `login_order_unknown` |

`models/login_intervals.pml` was written first. Its five weakened variants fail.

## Options

| Option | Verdict |
|---|---|
| An interval only for the pending login | No change of the log. But an older login on a slow link that commits first has a late date, and a newer one is told `superseded` (`UNSTORED_ERROR`) |
| No resolution: refuse every overlap | A login that follows another's grant at once would be refused whenever two replies were 20 ms late, as on any busy machine. Reasoned, not run |
| Let every login within the resolution proceed | Two logins with lost grants displace each other for ever (`OVERLAP_PROCEEDS`) |
| The request's whole wait for the log as the skew | A stall of 2 s would widen a date by 4 s, although a free-running clock gains no skew. The bound is the lesser of that wait and the shortest recent commit |
| Retry `login_order_unknown` automatically | On a steadily slow link the interval never narrows, so the client would never get an outcome |

## Cost

- A login within its own error of another is refused, even if it is the newer, and must be repeated. A device whose replies take over 250 ms can meet that just after another's grant.
- Two bytes in the log and the store for each password sign-in, and up to 4 in a challenge.
- Clock drift keeps its own rule. Folding 1% of the age into the interval would refuse logins 0.2 s apart after an outage of 10 s.

## Programs that sign in by themselves

The gateway and the unattended peer repeated `sign_in`, and each repetition had a new date. `AutomaticSignIn` gives all of them the date of the first.

| Option | Verdict |
|---|---|
| One command, and only the client's own retries | Not after a final refusal that heals, such as a suspension, nor across the gateway's idle periods; and `create_account` comes first |
| An age in the public `Command` | Changes the library's binary interface for two internal callers |
| Backdate through the runner (chosen) | The loops stay simple, and are right whatever made them repeat |

A backdated command can precede a login of the same device whose grant was lost. So it names its installation, whose stored login it always follows. Both programs take `login_order_unknown` for a takeover,
since only a person can decide. A restart of the program is a new command: its monotonic clock dates nothing earlier.

## The audit

Its rule allowed `login_order_unknown` only after a loss of all clocks. It now also allows it for logins that it does not order (under 1 s apart), and during `delay_packets` within four times the longest delay more, up to 5 s. In both cases it had accepted a wrong winner or `superseded`
before, or failed on a correct run.

A model that did not write the change reviewed it. It found that two logins which were both refused excused each other, which is corrected. A second review found that any `delay_packets` excused 5 s, whatever its delay; that is corrected too.
