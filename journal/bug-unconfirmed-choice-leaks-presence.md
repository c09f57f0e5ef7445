# A choice that the directory has not confirmed leaks presence (open)

**Found by** a model that wrote none of the code, on real processes. None is a regression from 0.2. No fix was tried, and no test exists yet.

| Trigger | Effect | Runs |
|---|---|---|
| Five rapid `set_presence` commands that end in `invisible`, then SIGTERM | Contacts see the user's next device as `away`. One change, or `sign_out` in place of SIGTERM, holds | 3 of 3 |
| `invisible`, then `sign_out` without a link | A new device shows `online` | 3 of 3 |
| `block_user` is applied, but its reply is lost (`outcome_unknown`) | The blocked contact sees new presence for 1 to 3 s, or throughout a directory outage (70 s seen). No confirmed block leaked | 4 of 4 |

By reading, a crash that loses both the disk write and the directory request also resumes with the earlier choice.
