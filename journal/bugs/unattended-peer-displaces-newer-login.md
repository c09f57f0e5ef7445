# An unattended peer displaced the login that had superseded it

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** The old machine restarted without a network, and its replacement signed in. When the network returned, the
old one printed `superseded` and signed in again, and the replacement exited for good.

**Cause.** [The exit after a newer login](restore-unattended-peer-stays-out.md) was checked only after the first
session had been established.

**Fix.** One check precedes every use of the password. It covers a superseded session, resume or retry.

**Test.** `test_supernode_whose_resume_is_superseded_exits_once` failed before the fix.

**Cost.** To take an account back, an operator starts the old machine twice.
