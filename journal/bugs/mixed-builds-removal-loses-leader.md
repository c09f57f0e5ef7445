# A removal during an upgrade from commit 945a53e left no leader for 60 s

**Found by.** A model, as a tester.

**Symptom.** Replica 0 ran 945a53e, and the other two were upgraded. Its round trips rose to 0.7-0.9 s, and `remove-replicas --keep 1` ran.
In 4 of 5 runs no write succeeded for about 70 s. The members then formed again, and the command succeeded. No write was lost.
With all replicas upgraded, the gap was at most 7 s in 6 runs.

**Cause (reasoned, not traced).** Upgraded leaving members [pause](far-remaining-replica-blocks-removal.md) while a distant successor
is elected. Replica 0 of 945a53e does not, so it repeats its candidacy before the votes arrive.

**Remedy.** The missing pause is in the earlier program, so the upgrade steps rule the state out: the changelog and the manual say to resize
only after every replica is upgraded. Replicas of ff51f76 and 6eebdbf are all stopped for their upgrade anyway. No command checks
it, because a replica's status does not name its build.

**Test.** None: the project's tests have no program of 945a53e.

## Outcome

The state no longer exists. Every earlier release has another `state_machine_version`, so it forms no generation with this one, and no count falls to one in place.
