# `up` with fewer supernodes than before blocked password sign-ins

**Fixed** (`test_password_sign_in_works_after_a_run_with_more_supernodes`). Found by an outside tester, a model, on real processes.

## Symptom

After `up --supernodes 40`, a plain `up` on the same directory reported readiness, but refused every takeover for 3 h 35 min.

## Cause

At least 27 of the roster's members were no longer started, which the directory cannot tell from a partition.

## Fix

`up` owns their state directories. It locks each, stores a notice of the key's erasure, erases the key, and sends the notices until no takeover is blocked. A roster with over 18 erased members can
permit nothing, and now retires at once.

## Cost

That start takes about 17 s longer. A supernode that a later run starts again has a new key.

Rejected: `end-lease-wait`, which also abandons members that the user has started elsewhere, and starting the surplus supernodes until their roster has retired.
