# One restored replica voided the stored configuration

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After `restore` on one replica, the others waited for a replica that they had removed.

**Cause.** The restored origin's generation number made its default configuration the newest.

**Fix.** An origin's configuration and numbers count only if no replica has a log. `restore` does not ask the other
replicas: that would cost a timeout in each proper restore, and the mistake is now harmless.

**Test.** `OneRestoredDiskCountsAsEmpty` failed before the fix.

**Cost.** None.
