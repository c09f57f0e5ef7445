# A replica of commit ff51f76 joined upgraded ones

**Found by.** A model, while the upgrade was tested.

**Symptom.** A replica that had missed the upgrade joined and served, although it applies some entries differently.

**Cause.** No message between replicas named the version of the state machine.

**Fix.** Each status has a `state_machine_version`. A replica with another one counts as absent: it is not admitted, not
joined, and removed from the participants. A formation that needs it waits, and says why.

**Test.** `ReplicasOfDifferentVersionsNeverServeTogether` failed before the fix. With the programs of both versions, neither
minority joined the other's quorum, neither mix formed a generation, and every write was there after the upgrade.

**Cost.** A rolling upgrade stops the directory from the second replica's restart until the third's. One new status field.
