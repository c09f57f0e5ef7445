# A stopped contact returned as online after a long pause of the pool

**Problem.** A tester killed one of six clients, and paused all six supernodes for 65 s with `SIGSTOP`. Watchers showed `unknown` from 31 s,
as documented. At 70 s they showed the dead client as `online` again, until 81 s. A paused server gives its clients 15 s to return
before it reports them, but its Checks confirmed their records at once. Version 0.2.0 showed `online` throughout, until 66 s.

| Option | Outcome |
|---|---|
| Report the timeouts at once | Rejected: it is the false `offline` that the 15 s removed. |
| Mark every group as unconfirmed for that time | Rejected by reasoning: a client that moves to this server would show `unknown` at once. |
| Confirm nothing for 20.3 s, then send every client a Check | Kept. That is the 15 s and two paced hops. It is shorter than what is normally left of an arriving client's 45 s. |

The rule applies only to a pause after which a report could exceed 60 s, which is about 30 s.

**Result.** In the same test the dead client went from `unknown` to `offline` at 81 s.

**Cost.** The live contacts returned from `unknown` at 86 s, where they had at 70 s.

**Tests.** `LongPauseTest` failed without the rule at 50, 65 and 120 s. `PausedPoolTest` also stops the client's server.
Supernodes that resume at different times were not tested.
