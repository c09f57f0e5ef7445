# A blocked caller learned when the callee was in a call

Found by a model, as a tester. It got `busy` during a call, `blocked` otherwise, and `unreachable` once the callee
had stopped.

**Cause.** `busy` was sent before the permit, which was the only check of the block list.

**Fix.** The device holds its block list. It says `busy` at once only to a caller that is known not to be in it; any
other waits for the permit. The directory also says `blocked` instead of a location hint, so the answer needs no
running callee. A directory read for each busy reply was rejected: it adds a round trip, and lets callers spend the
callee's rate limit.

**Test.** `BlockedCallerTest` and `PermitVerdictTest`.

**Cost.** 8 bytes of cache for each blocked user. A supernode still tells anyone whether it holds a user.
