# An unattended peer created an account again that was deleted in its first seconds

**Found by** a tester, a model, on the unchanged programs. The peer started before its network, and the account was deleted 1.7 s later.

**Cause.** The creation states how long ago the peer started. That age was computed once, so a retransmission dated the start up to 4.5 s late, after the deletion.

**Fix.** Each transmission states the current age. The tester's script holds.

**Limit.** The age and the deletion's date are whole seconds, so a deletion within two seconds of the start can still count as the earlier. My test first used 1.7 s, and failed for that reason with the fix too.

**Test.** `RetransmissionOfABackdatedCreationDoesNotUndoADeletion` fails without the fix.
