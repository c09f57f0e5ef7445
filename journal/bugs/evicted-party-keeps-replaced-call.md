# Other users' requests kept a replaced session's call running

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After six callers dialled at once, or four strangers sent one validation each, the party got no notice. The
call ended after 30-60 s.

**Cause.** A user had four slots for parties, which every permit and anybody's validation took.

**Fix.** A pair is stored under the user whose request named it, with a reverse index. Only that user's own requests
evict, after 64 other parties; a device has at most 16 setups. A blocked caller is not recorded. A takeover erases the
pairs that it notifies, so repeated sign-ins cannot multiply notices.

**Test.** `TakeoverNoticeTest.RequestsOfOtherUsersDoNotEvictTheParty` and `PermitsForOtherCallersDoNotEvictTheParty`
failed before the fix.

**Cost.** A B-tree insertion for each new pair, and a look at the block list when a permit is applied. Not measured. The
stored format is unchanged.
