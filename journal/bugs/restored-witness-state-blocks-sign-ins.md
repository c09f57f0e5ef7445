# Witnesses that were restored from a backup never counted as erased

**Fixed** (`AbsentMemberTest.MembersThatAreRestoredFromABackupAreErasedWithoutAPassword`, `MembersThatLoseOnlyTheirWitnessFilesAreErasedByTheirRoleReports`). Found by an outside tester, a
model, on real processes. The loss of only the witness files was found by [the audit](../results/audit-0.3.md).

## Symptom

12 members' state directories were restored from archives, and their owners entered the passwords. Every takeover was refused, for up to 3.5 h, and so were the 12.

## Cause

The only statement of an erasure was a password sign-in without a `witness` record. A restored witness discarded its key, but left the record. A peer that kept its session, or runs
unattended, sends no password at all.

## Fix

- A witness erases a record that it cannot use.
- The record names its location. If that is still the witness's own, the discarded key signs a notice of its erasure. The process has locked that path, so no other holds the key there.
- A role report that offers another key from an absent member's account and location erases that member.

Each is the statement of `fences.pml -DERASURES`, from a party that could acknowledge anything with that key.

## Cost

Two machines with one machine id and path can now produce a false erasure without a password, by a copy of the state directory. Their original then is a faulty member while it is cut off. The copy's
replacement ends the original's login, so the directory [replaces it](suspended-user-stays-witness.md) at once.

A record that 0.3 wrote has no location, so after its restore the statement comes from the password or a role report.
