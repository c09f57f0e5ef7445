# A replica that logged to an unread terminal stopped serving

**Found by.** A model, as a tester.

**Symptom.** Once its log had filled the terminal, the replica reported that its disk did not respond, and was removed.

**Cause.** [The earlier fix](stalled-log-reader-blocks-directory.md) assumed that a writable descriptor takes a whole
line. A terminal may take only one byte.

**Fix.** The log reopens a terminal as non-blocking, as the peer's output does.

**Test.** `test_replica_rejoins_while_its_terminal_is_not_read` failed before the fix. The tester's script passes.

**Cost.** None. A terminal that the replica's user may not open still blocks.
