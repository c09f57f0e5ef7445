# A replaced session's direct call continues while neither end reaches a server (open)

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** The call went on for the 130 s observed.

**Cause.** Take two runs in which both ends reach only each other. In one the user signs in elsewhere, and in the other
not. The ends receive the same messages in both, so they act alike.

**Fix.** None exists. To end the call within 5 s in the first run, they must end it in the second, which breaks the
promise that calls continue, for example through a loss of their supernodes during a directory outage. Delaying the new
sign-in instead would need a lease of under 5 s that each call renews, with the same effect. The call ends once either
end reaches a supernode or the directory.

**Test.** `TakeoverNoticeTest.ExpectedFailureCallEndsAlthoughNeitherEndReachesAServer`, beside
`UnansweredValidationEndsNothing`.
