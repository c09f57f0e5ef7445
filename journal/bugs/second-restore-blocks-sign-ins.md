# A second `restore` during the handover blocked password sign-ins

**Fixed** (`RosterHandoverTest.SecondRestoreDuringTheHandoverProvesTheSameRoster`, `SecondRestoreBeforeTheFirstLeaseProvesTheSameRoster`). Found by an outside tester, a model, on real processes.

## Symptom

An operator restored the wrong backup, started the replicas, and restored the right one 3 s later. All 31 members answered and had leases, yet password sign-ins waited 3 h 35 min.

## Cause

A roster that another history had retired proved nothing, because that history might have leased rosters of its own. Nothing said that it had not.

## Fix

A handover now retires with a mark of its own, which promises an announcement: the proven roster stays a predecessor of the history's first roster, so 13 of its members learn of that one before
its first lease. Until then, any further history can use the same proof. `handovers.pml` and `records.pml` check it, and `UNANNOUNCED_HANDOVER` fails.

A first version let any `end_roster` remove the proven roster. A replica that had heard from other members could propose that just before the proof committed, and the announcement would be skipped.

## Cost

The first lease after a `restore` needs 13 of the members that have just given the proof. If no roster follows, replicas poll the proven one for 3 h 35 min.

A history whose wait an operator has ended announces nothing. If it is restored away within the lease, and no replica has its record, the next history can miss its rosters.
