# Open work after the redesigns of 0.3

What the known issues do not show: what was not run, what got worse, and what must be decided. All testers were models.

## Mechanisms

| Mechanism | State | Outside test |
|---|---|---|
| [Certified stores](certified-stores.md) | Built. A wrongly applied entry is still found only by a comparison. The seeded schedules do not run its rules. etcd 3.5 was only mocked. | **3 minutes**, no find. It needs a full one |
| [Signed history](signed-history.md) | Built | 16 minutes: six finds, all fixed |
| Safe side, lasting notices | Built. Its models were written with or after the code. A snapshot can still get a false `superseded` | 30 minutes: no loss and no stale ring |
| Access by key | Keys and the stored choice are built. So are [invisible users](bug-M13.md#outcome), but for what a permit shows, and [the proxies of a relay-only caller](bug-caller-learns-callee-address.md#the-callers-address) | 13 minutes, before those two and local keys |
| [Supernode standing](supernode-standing.md) | Audits replace certificates. The security rows are only narrowed. The eviction rule has no model. Uptime is only in each replica's memory, but witnesses need it stored | 16 minutes: six finds, one fixed |
| [Low rate](low-rate.md), [unknown presence](unknown-presence.md) | Built. Slow ends can still drop a call after a pool loss: `split-group-presence` does with seed 2 | About 30 minutes each |

No second tester has tried the fixes that the testers made.

## Worse than 0.2

- A fresh permit for `answer` [fails 0.04% of calls](answer-permits.md) on consumer links, every call at round trips of 800 ms, and a callee with 20 to 40 kbit/s.
  The caller sees `call_connected` even if `answer` then fails.
- With every uplink at 256 kbit/s, presence violations rose from 2,700 to 7,000.
- `thin-pool-presence` with seed 2 now keeps its promises, but fails 1.08% of calls instead of none. Not traced.
- `relay-capacity` fails 24 to 38% of calls with `--media-sample 0.1`, and none at the default. Not traced, and not compared with 0.2.
- Control traffic in `bench_presence` was 250.1 kbit/s, against a budget of 250.
- Two disputed stores now both stop serving.

## Runs

- Of 140 reproduction scripts of earlier finds, 135 held at 5f20a9b, before the testers' fixes. Those that speak the wire protocol ran as copies with version 3's
  header and ticket sizes. The other five stop, as their logs show, at the refusal to resize from or to one replica in place; [their replacements](signed-history.md) are tests.
- **Not run on this code:** `real-morning`, `sharp-storm` and `pool-loss` on real processes; `patch-morning`, `consumer-morning` and `long-outage` in simulation; any benchmark.
  The figures in the README and the manual are those of earlier versions.
- Formats of earlier versions are still converted partly where they are read, not in one `migration` module.

## To decide before witnesses

[The model](witness-model.md) shows two guarantees that the design weakens: a callee that is paused with its clock can ring for 15 s instead of 2 s, and a resume
no longer excludes a clone of a whole machine. No promise may weaken, so both need a rule first. `supernode/index` already uses the word "witness" for something else.
