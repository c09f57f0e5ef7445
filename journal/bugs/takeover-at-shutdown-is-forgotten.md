# An unattended peer forgot a takeover that arrived during its shutdown

**Found by** a tester, a model, in [the fix](gateway-kill-forgets-takeover.md) of the same day: 5 of 10 tries.

**Cause.** The exit status was decided before the client's last events, but the marker was removed after them. So no process exited with 3, and the next start displaced the newer login.

**Fix.** One decision after the last event sets both. A peer that is being stopped keeps the marker, so its next start exits with 3.

**Test.** `test_takeover_that_arrives_with_sigterm_is_reported_by_some_start`.
