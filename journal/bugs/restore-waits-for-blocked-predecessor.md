# A `restore` beside a depleted predecessor waited a whole lease

**Fixed** (`RosterHandoverTest.PredecessorWithoutAQuorumEndsAfterTheShortLeases`). Found by an outside tester, a model, on real processes.

## Symptom

A roster had lost 12 members, and its successor had leases. A `restore` in the 8 minutes before the predecessor's end blocked password sign-ins for 3 h 35 min.

## Cause

The proof of the last roster needs its predecessors to have ended, and the handover knew only one way for that: 21 retirements. It counted neither erased members nor the
[late quorum](../decisions/short-leases.md).

## Fix

The handover uses both. The short wait counts from the start of the history, because the lost log may have renewed the roster until then. It may also have granted a first lease to a member of 0.3,
so only members that have reported short leases may be absent (`PredecessorsMemberThatHasNeverAnsweredMustRetire`).

## Cost

The 8 minutes start again at the `restore`.

`status` at first went on to show 214 minutes for that wait. It now shows the short wait if the last roster is proven, and each predecessor has a late quorum (`StatusNamesTheShortWaitForAPredecessorWithoutAQuorum`).
