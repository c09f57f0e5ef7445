# A device reported `superseded` for its own cancelled sign-in

**Found by** an outside tester, a model, on real processes of version 0.3.

A repeated `sign_in` committed, its grant was lost, and another `sign_in` cancelled its retries. The notice of that login then ended the session as `superseded`.

## Cause

The device recognized its own login only by the login tag of the sign-in in progress.

## Fix

A process keeps the tags of the last 64 sign-ins of its stored user that it has given up. For one of those it resumes, and the directory's refusal gives `not_signed_in`.

**Cost.** Up to 256 bytes.

## Options

An installation id in each notice would change the signed format, and show it to supernodes. Asking the directory after every notice would delay `superseded`, and need the directory.

## Tests

`SessionEndCauseTest.OwnCancelledSignInIsNoTakeover` failed before.
