# Operator-run supernodes stayed signed out after `restore`

**Found by.** Two models, as testers, independently.

**Symptom.** Supernodes that had enrolled after the backup idled for good, so no call rang.

**Cause.** The unattended peer established its session once.

**Fix.** It checks its session each second, and signs in again with its file. After `superseded` it exits with status
3, which the service does not restart: two machines would displace each other without end.

**Test.** Both tests of `test_unattended_peer.py` failed before the fix.

**Cost.** A manager that restarts on any status must exclude 3; the changelog says so.
