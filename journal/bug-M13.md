# A modified client can tell whether an invisible user is signed in (M13)

A model, as a tester, saw a blocked account's raw lookup return an invisible user's supernodes. The chosen presence stays encrypted.

**Cause.** The index and the call routers know neither block lists nor who is invisible.

**No fix exists while any account may call an invisible user.** Accounts are free, so a blocked person can use a new one, whose call rings exactly
if the user is signed in. Any account may also serve as a supernode, and then holds its group's records.
Authorizing each lookup at the directory would close neither way.

**Test.** `UnexpectedInputTest.ExpectedFailureLookupOfABlockedAccountMissesAnInvisibleUser`.
