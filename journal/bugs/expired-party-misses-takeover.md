# A session with an expired certificate gets no notice of its call party's takeover

**Found by** a tester, a model, in the fix that lets a certificate expire after a password change.

**How it shows.** One end changes its password in a call, and is paused for 15 s. The other end is invisible, reaches no server, and is replaced. Its call went on for over 30 s; by reading, until the next validation, within 60 s.

**Cause.** `TakeoverTable::record_takeover` and `apply_roster_command` notify only a party with a session id, which the expiry has cleared.

**Fix.** Both ask `ReplacementTable::has_served_session`. Only entries of 0.4 create an expired session, so older logs replay as before.

**Test.** `PasswordChangeTest.SessionOfAnExpiredCertificateHearsOfItsPartysTakeover`. The witnesses' path in `apply_roster_command` has none.
