# A replica's restart committed a blocked takeover

**Fixed** (`FenceTest.RestartedReplicasSpareTheOldSessionOfABlockedTakeover`). Found by an outside tester, a model, on real processes.

## Symptom

With 12 members off, takeovers were refused and the old sessions went on. After a rolling restart, half of those logins had committed: the old devices were superseded, and the new ones still refused.

## Cause

A member is absent only after 3 s of unanswered directives, and the check before the commit counted the members that were not absent. So a replica that had just started took all for present.

## Fix

The check also needs 21 members that have answered this process, are erased, or that another replica has confirmed.

## Cost

In about the first second of a replica's service, a takeover is refused with a retry-after of 1 s.
