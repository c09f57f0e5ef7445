# A gateway that was killed just after a takeover displaced the newer login at its next start

**Found by** an outside tester, a model: 13 of 15 rounds.

**Cause.** The peer erases the session record, and the gateway then writes `USER.superseded`. In between, or if that write failed, the disk looked like a first start. The unattended peer had the same gap before its exit with status 3.

**Fix.** `SessionMarker` writes `held-session` at each grant, and removes it once the session's end has been handled. With a marker and no session, the program dates its login before all others. The directory then grants it only if the stored login is of the same state directory.

Delaying the erasure until the application's handler has returned would keep a replaced user's lists behind a slow handler, and would not cover a failed write.

**Cost.** One synced file for each login.

My first fix took the marker itself for a takeover, which [was wrong](held-session-marker-reports-false-takeover.md).

**Tests.** `test_gateway_that_is_killed_in_a_takeover_remembers_it`, `test_unattended_peer_that_is_killed_in_a_takeover_exits_once`.
