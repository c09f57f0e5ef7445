# A replaced device that signed in again could not be called for a minute

**Found by** a model, as a tester, in a random history with three supernodes.

**Cause.** A supernode refuses a replaced session with a retry time of 60 s. The client kept that against the
supernode in its next session, which the refusal did not concern.

**Fix.** A new session cancels every deferral but those for failed forwarding checks, so the supernodes of its
location hint are tried at once in a pool of any size. The naive policy, which signs in after each loss of a
supernode, keeps its deferrals, or it would return to the dead one.

**Test.** `DeferralTest.RefusalsOfAReplacedSessionDoNotDelayTheNextSession`.

**Cost.** A sign-in also cancels the retry time of a full supernode: at most one early attempt for each.

**Run.** The test failed without the fix. The tester's script holds.
