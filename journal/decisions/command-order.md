# The order of a device's commands

Requests may overlap, but each component took its command at once, under whichever session was active. Six bugs
came from that, the worst being [writes to the previous user's account](../bugs/write-goes-to-previous-account.md).

`CommandQueue` now admits every command that depends on the session, and starts them first in, first out. The head
waits while an open command could change its effect, or while a password sign-in is in progress. Deadlines and login
dates count from arrival, so all earlier commands have ended when one is due. A `sign_in` that is due by then is
refused and retries by itself; a `sign_out` still erases the record.

| Option | Result |
|---|---|
| Tag each request with its sign-in | Misses `set_presence`, `call` and `create_account`, which other components run |
| One command at a time | Ends the batching of list changes, and a directory outage would block `set_presence` |
| Start in order, and wait only for conflicts | Chosen |

The conflicts: `sign_in` and `sign_out` with everything; `create_account` with a command that names the same user;
`set_presence` after a block or removal; an addition or unblock after `set_presence`.

A command that arrives after the refusal of a `sign_in` belongs to the session that remains, because its sender has
seen the refusal. An invalid `sign_in` is therefore refused only after 100 ms, so that the commands sent with it
arrive first.

Dating a waiting `sign_in` from its arrival had a fault that the model found in about 1 seed of 40: a date is the end
of an interval, so the directory refused it as older than the device's own login from the same instant. Dating it
from its start would let it displace a newer login of another device. Instead its request names the earlier date, and
the directory dates it just after that.

**Cost.** Behind an unanswered command, a conflicting one can spend its whole deadline, and so can every command
behind that. While a password sign-in retries, the previous session takes no commands except those of a call in progress.

**Tests.** `SequentialModelTest` runs 100 seeds of 96 random overlapping commands of two users, under outages, delays
of up to 20 s, a missing route, and full, read-only and slow disks. It checks each reply, the directory's accounts
and the state after a restart against every state that a sequential run allows. `test_command_order.py` does that
with one seed through the JSON interface and the library, on real processes.
