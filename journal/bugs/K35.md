# A replaced session's direct call continues while neither end reaches a server

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** The call went on for the 130 s observed.

**Cause.** Take two runs in which both ends reach only each other. In one the user signs in elsewhere, and in the other
not. The ends receive the same messages in both, so they act alike.

**Fix.** None exists. To end the call within 5 s in the first run, they must end it in the second, which breaks the
promise that calls continue, for example through a loss of their supernodes during a directory outage. Delaying the new
sign-in instead would need a lease of under 5 s that each call renews, with the same effect. The call ends once either
end reaches a supernode or the directory.

**Test.** `TakeoverNoticeTest.IsolatedCallEndsOnceAnEndReachesAServer`, beside
`UnansweredValidationEndsNothing`. It was an expected failure.

**Outcome.** A limit. The argument uses nothing of this design: any protocol's ends are functions of their inputs, and those are equal in both runs. The only other
freedom is to withhold the new sign-in's acknowledgement until the call has provably ended. The directory cannot tell a dead device from an isolated one, so
that needs a lease which ends the call in the run without a takeover too.
