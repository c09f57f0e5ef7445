# SIGTERM had no effect while nobody read the terminal

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** A peer whose output was a full pseudo-terminal still ran 16 s after the signal.

**Cause.** [The fix for pipes](sigterm-ignored-on-full-stdout.md) assumed that a writable descriptor takes 4 KiB. A
terminal is writable with any room.

**Fix.** A terminal is opened again, non-blocking. Where its permissions forbid that, as after `su`, it gets one byte for each
write. `/dev/tty` was the other option, but `su -c` leaves no controlling terminal.

**Test.** `test_sigterm_ends_a_peer_whose_terminal_is_full` failed before the fix, and its `foreign` cases before the
second part.

**Cost.** Two system calls for each byte on another user's terminal.
