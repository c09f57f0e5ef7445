# The upgrade from 0.1 signed the replicas' original addresses

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a machine had been replaced under release 0.1, step 4 signed the address that `init` wrote. Clients
adopted it, and lost the directory.

**Cause.** Release 0.1 never needed that list to be current, and `sign-network` checked only that names resolve.

**Fix.** The first signing of such a network, also by `rotate-keys`, requires an answer from every listed address,
unless `--replica` gives the list. Each signing prints its addresses.

**Test.** `test_first_signing_refuses_an_outdated_address` failed in both cases before the fix.

**Cost.** None.
