# A successor roster forgot that its members were erased

**Fixed** (`ErasedMemberTest.SuccessorKeepsTheErasuresOfTheMembersThatItKeeps`). Found by an outside tester, a model, on real processes.

## Symptom

Nine members were erased. One new peer joined, so a successor replaced one and kept eight. Three other members then stopped, and takeovers were refused for up to 3.5 h.

## Cause

The mark belonged to a roster, although it is a fact about a key. The owners could not repeat their statements, since their peers had new keys.

## Fix

Each replica proposes `erase_member` for an absent member whose key another live roster has as erased. A mark in the creation would have missed an erasure that commits between the
planner's read and that creation.

Renewals had the same omission: they needed 21 signers, so such a roster lost its leases although it finished fences. Erased members now count for them too.

## Cost

The successor waits 15.9 s again before it counts them, while its predecessor is still live.
