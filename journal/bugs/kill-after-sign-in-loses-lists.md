# A kill at the reply to `sign_in` lost the lists

**Found by** an outside tester, a model, on real processes. After a restart in an outage, 17 of 24 such devices had no contacts, and so no presence.

**Cause.** The reply waited only for `session`. The write of `contacts` began after it.

**Fix.** The session starts as before, but `OutputBuffer` delays `signed_in`, the reply and all later output until the lists and [the supernodes](kill-after-sign-in-strands-device.md) are durable, or the attempt's deadline has come.

| Option | Verdict |
|---|---|
| Delay only the reply | An unattended peer, or a sign-in that succeeds in a retry, has only the event |
| Write the lists before the session | On a slow disk the session would miss the deadline, and it alone cannot be read again. The previous user's session could also overwrite them |
| Delay the output (chosen) | No state of the session changes, and a store in memory delays nothing |

**Cost.** A password sign-in waits for up to four more syncs.

**What remains.** A kill before the report can leave a session without its lists, and so can a disk that fails or misses the deadline. A resume does not wait for lists that a crash has left outdated.
They lack only a change that was never acknowledged, the read follows the grant at once, and waiting would keep every such device from calling when the directory fails in between.

**Tests.** `DurableReplyTest.NewDeviceThatIsKilledAtItsSignedInEventHasItsListsAndRings`, `SharedDeviceThatIsKilledAtTheReplyHasTheNewUsersLists`.
