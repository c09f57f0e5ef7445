# Two signing commands could overlap

**Found by.** A model, as a tester, from reading the code; then reproduced.

**Symptom.** Of 30 runs of three concurrent `rotate-keys begin`, one left a key file and a `network.toml` with different keys.
Every later signing refused them, as a replica would.

**Cause.** Each command reads and replaces three files, and took no lock.

**Fix.** It holds an `flock` on the signing key's directory, which the commands for all replicas share, and refuses if another does.

**Test.** `test_signing_commands_do_not_overlap` failed before the fix. The 30 runs then left no mismatch.

**Cost.** Networks whose signing keys share a directory cannot be signed at the same moment.
