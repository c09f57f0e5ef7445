# `set_mute` missed a dial that waited behind a sign-in

**Found by** an outside tester, a model. `sign_in`, `call` and `set_mute` came in one write. The mute failed with `unknown_call`, and the callee heard the call.

**Cause.** `CommandQueue` runs `set_mute` at once, and only `hang_up` searched the waiting commands for its dial.

**Fix.** `set_mute` sets the mute in the waiting `call`, which starts with it. That covers every wait of a dial, and costs nothing.
Queueing the `set_mute` behind the dial was rejected: commands between the two could hold it back until the call was heard.

**Test.** `CommandOrderTest.MuteAppliesToACallThatWaitsForASignIn`.
