# What outlives a revocation or a deletion

A tester (a model) found these on real processes. Each has a test in `tests/e2e/test_administration.py`.

## A token from just before a revocation (fixed)

A revocation stores its second, and a JSON Web Token was refused only if its `iat` was earlier. A token that was signed in the same second, or with an `iat`
30 s ahead, still signed in after `sign-out`, after `suspend-account` and `reinstate-account`, and after `delete-account`.

The directory cannot tell such a token from a new one. Refusing the same second breaks a `sign_in` with a new token right
after `reset_password`, and refusing the tolerated skew locks the user out for 60 s. The lockout was chosen, because it fails to the safe side, and after a reset
the user has the new password. Tolerating only 5 s would shorten it, but refuse every token of a service whose clock is further ahead.

## Cached lists on other devices (fixed)

`delete_account` erased the `contacts` file only on its own device. After the operator's `delete-account`, after `outcome_unknown`, and on earlier devices, it stayed.

A notice could say why a session has ended, but a device that had been replaced or signed out before the deletion would never get one. So a device now erases its lists and display names whenever it can no longer resume,
and at every start without a session. I had feared for its unconfirmed blocks and removals; but the next login voids those writes, and [reads the lists](session-without-lists.md) before it succeeds.

The price is that read at each login after a sign-out. The chosen presence stays, since it may be an `invisible` that the directory has missed; the deletion's epoch outdates it. `StoredListsTest` covers the other routes.

## Leading zeros (fixed)

`read-audit-log --from 010` started at record 8, and `--from 08` was refused: CLI11 converts integers with base 0. `run_program` now removes
leading zeros from every integer option.
