# After a restore, a running client ignored its own list changes

Found by a model, as a tester. An acknowledged block hid nothing, and a new contact stayed offline.

**Cause.** The restore took the list version back, and the client dropped every result and list at or below its
cached version.

**Fix.** The directory adds the epoch floor to the versions that it reports, and derives keys from it. Each reply
carries the floor. The client takes its own key from every result, applies every change, and reads the list when a
reply's floor differs from that of its cache. It accepts every list that it reads, since reads and changes complete
in order.

**Test.** `RestoredDirectoryTest.RunningClientAppliesItsChanges`, with new versions below, equal to and above the
lost ones.

**Cost.** The cache has format 4, with the floor and the block list. Format 3 opens, and costs one read of the list.
