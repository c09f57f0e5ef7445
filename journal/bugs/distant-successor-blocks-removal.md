# `remove-replicas` timed out if a leaving replica led and replica 0 was distant

**Found by.** A model, as a tester. Commit 945a53e has it too.

**Symptom.** Replica 2 led, and only the round trips to replica 0 rose to 0.5 s. `remove-replicas --keep 1` timed out after 120 s.
Writes continued, and none was lost. Five replicas with `--keep 3` timed out too.

**Cause.** The leaving leader transfers its leadership to the first remaining voter. etcd abandons a transfer after the leader's
election timeout, which suited its nearest majority and was shorter than that round trip.

**Fix, test and cost.** It is the second cause in [the entry on a removal after all round trips rose](far-removal-stops-directory.md), and
3b53236 fixed both. The tester's script failed before that commit. It now holds with three replicas (the command took 14 s) and with five (6 s), once each.
