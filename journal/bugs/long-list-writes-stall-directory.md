# One account's writes stalled the directory

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** With 10,000 listed users, 3,800 writes a second made other users' calls fail. On my machine no call failed
before the fix either, so the test counts writes.

**Cause.** Each write decodes and stores the whole account on the one thread that applies the log. The limit counted
requests, for each session and source.

**Fix.** Writes are charged by their work, for each account, and the share of long lists also for each source address.
The excess is dropped and retransmitted. A write that changes nothing stores nothing, and the targets of list changes
are read from the contact table.

**Test.** `WriteLimitTest.AccountWithLongListsGetsFewerWrites` and `AccountsAtOneAddressShareALimitThatSparesShortLists`
failed before the fix.

**Cost.** An account with both lists full gets about 50 writes a second at each replica, after a burst of 490. Each
write looks up its account's size. Many accounts at many addresses can still add up.
