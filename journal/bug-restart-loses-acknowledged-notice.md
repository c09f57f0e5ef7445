# A restart of its supernodes lost a suspended device's notice

**Found by.** A model, as a tester. Commit ff51f76 has it too.

**Symptom.** Devices were suspended for 7 s. Meanwhile their users signed in elsewhere, those devices died, and the three supernodes
restarted. All 12 were still shown online 40 s after their return. Without the restart, or after a suspend of 16 s, each learned within 1.5 s.

**Cause.** A replica stops repeating a notice that a supernode has acknowledged, and the supernode holds it only in memory. A client
validates its session only after a silence of over 14 s.

**Fix.** A client validates its session when its primary turns out to have lost its state, within the limit for claimed takeovers.

**Test.** `TakeoverNoticeTest.SuspendedDeviceLearnsOfItAfterItsSupernodesRestart` failed before the fix. The tester's script holds.

**Cost.** One request from each primary client of a supernode that restarts before that client has replaced it. Not measured in a storm.
