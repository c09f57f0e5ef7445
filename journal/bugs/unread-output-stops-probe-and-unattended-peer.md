# Unread output stopped `probe` and the unattended peer

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After Ctrl-S, `probe` placed no calls while `/metrics` showed no failure, and a replaced unattended peer did not
exit.

**Cause.** Both printed on the thread that does their work.

**Fix.** Both print through `OutputQueue`, on another thread. A replaced peer waits for its reader as after a signal.

**Test.** `test_probe_keeps_calling` and `test_superseded_unattended_peer_exits` failed before the fix.

**Cost.** One thread. Beyond 100,000 unread lines, output is dropped with a warning; no test fills the queue.
