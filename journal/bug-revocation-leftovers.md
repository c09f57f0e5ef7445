# What outlives a revocation or a deletion

A tester (a model) found these on real processes. Each has an expected failure in `tests/e2e/test_administration.py`.

## A token from just before a revocation

A revocation stores its second, and a JSON Web Token is refused if its `iat` is earlier. A token that was signed in the same second, or with an `iat`
30 s ahead, still signed in after `sign-out`, after `suspend-account` and `reinstate-account`, and after `delete-account`.

It is open because the directory cannot tell such a token from a new one. Refusing the same second breaks a `sign_in` with a new token right
after `reset_password`, and refusing the tolerated skew locks the user out for 60 s.

## Cached lists on other devices

`delete_account` erases the `contacts` file and the chosen presence of its own device. After the operator's `delete-account`, after `outcome_unknown`, and on
earlier devices, both stay. The name's next account uses neither: its list version is higher, and the deletion's epoch outdates the choice.

It is open because a notice does not say why a session has ended. Erasing the cache at every `superseded` would also drop the unconfirmed
blocks and removals of an account that still exists.

## Leading zeros

`read-audit-log --from 010` starts at record 8, and `--from 08` is refused: CLI11 converts integers with base 0. The fix belongs in one place for
every numeric option, and has not been written.
