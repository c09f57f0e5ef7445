# A stop of another user's terminal could still make SIGTERM ineffective

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** 23 of 100 peers kept running when the output was stopped while they printed.

**Cause.** [The earlier fix](sigterm-ignored-on-full-terminal.md) wrote one byte after poll(2), and a stop between the
two calls blocked the write. A pipe with a second writer has the same window.

**Fix.** A timer signal interrupts any write to standard output or error after 10 ms. That replaces both the reopened
terminal and the single bytes, also in a replica's log.

**Test.** `StandardStream.WriteReturnsIfTheDescriptorIsNoLongerWritable` failed before the fix.

**Cost.** Five more system calls for each write.
