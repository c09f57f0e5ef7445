# A repeated sign-in ended a call as `signed_out`

Found by a model, as a tester. A `sign_in` of the same user during a call gave `signed_out`. If the takeover notice
came first, the device reported `superseded` for its own login.

**Cause.** The grant ended the old session as a sign-out does, and a notice does not name the newer login's device.

**Fix.** `Change::session_replacing` ends the calls first. During a password sign-in of the same user, the
`superseded` event waits for the grant, and is dropped if that has the next epoch.

**Test.** `RepeatedSignInTest`, in both orders.

**Cost.** During such a sign-in, the event of a true takeover is up to 3.1 s late. The session and its call end at
once.
