# An invisible user did not ring in an outage for an invisible contact who had accepted

**Found by** an outside tester, a model, on real processes. ann and bob are invisible, ann adds bob, and bob accepts. The directory then fails, and bob's dials end with `unreachable`.

**Cause.** ann learns of an acceptance from the contact's presence record, or by reading her lists. An invisible contact has no record, so she read them only when his invite arrived, and that needs the directory.

**Fix.** An invite says whether the caller's current lists have the callee. If the callee's lists have the caller too, it asks the directory, and takes the caller's word once that answer is 0.5 s overdue.

| Rejected | Why |
|---|---|
| A notice of the acceptance | It misses a user who is offline then, and restarts with current lists |
| Admitting a pending contact unless its invite says that it is a stranger | A caller whose lists are not read yet says nothing |

**Cost.** One byte in an invite. In an outage, the first such call rings about a second later, and a modified client that has a contact request from an invisible user can ring that user without accepting it. A caller of 0.3 still fails.

**Test.** `PendingContactTest`.

## A regression

The next tester, a model, rang an invisible user from a device whose lists had the name's previous owner. The caller's word now counts only if neither name has been reused (`ReusedNameCallTest`, which failed before). Such users keep the original bug.
