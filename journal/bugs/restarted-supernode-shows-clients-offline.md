# A supernode that restarted at its address showed its clients as offline

Found by a model, as a tester. After a kill and an immediate restart, contacts saw `offline` for 0.5 to 12 s.

**Cause.** The new process listed the records that name its address, held none of them, and detached them at once.
Their clients notice a restart only at their next keepalive. When the whole pool restarted, its empty members also
reported the records as absent.

**Fix.** For its first `handover_duration` (15 s), a supernode detaches no record that it merely lacks. In that time a member that
found no loaded partner reports no absence either. Matching by incarnation would also fix the first case, but needs a new field,
and so would not work with older members.

**Tests.** `RestartTest`; `tests/e2e/test_supernode_restart.py`.

**Cost.** A user who stops together with a restarting server shows as offline up to 15 s later, which is no later than
if the server had stayed down.
