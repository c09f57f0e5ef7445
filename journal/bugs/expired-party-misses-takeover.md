# A session with an expired certificate gets no notice of its call party's takeover

**Found by** a tester, a model, in the fix that lets a certificate expire after a password change.

**How it shows.** One end changes its password in a call, and is paused for 15 s. The other end is invisible, reaches no server, and is replaced. Its call went on for over 30 s; by reading, until the next validation, within 60 s.

**Cause.** `TakeoverTable::record_takeover` and `apply_roster_command` notify only a party with a session id, which the expiry has cleared.

**Not fixed yet,** and it has no test. Both should ask the replacement table too.
