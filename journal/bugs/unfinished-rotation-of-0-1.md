# A rotation that release 0.1 had begun could not be finished

**Found by.** A model, with a new fixture that commit 0306744 wrote. The changelog tells operators to finish a rotation first.

**Symptom.** After 0.1's `begin`, every signing command said that `signing-key.toml` does not exist. After its `activate`,
`sign-network` wrote a file that every replica refused.

**Cause.** Such a network file pins the next ticket key as its signing key, but only the current one was tried. It also lists
the old ticket key first, and `sign-network` signed that order.

**Fix.** The next ticket key may endorse the first signing key. The first signing derives the public keys from the key file.

**Test.** `test_unfinished_rotation_serves_and_is_finished` failed before the fix, for both steps.

**Cost.** After 0.1's `activate`, the first signing also retires the old ticket key. A client that never got the file of that
`begin` needs a new one, as it did in 0.1.
