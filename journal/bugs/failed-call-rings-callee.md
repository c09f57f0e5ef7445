# `call` failed while the callee rang (K9)

Found by a model, as a tester. At round trips of 1.2 s a stranger's phone rang after 3.6 s, and `call` failed with
`unreachable` at 4.5 s. The callee could answer, with nobody there.

**Cause.** The ring had no latest time, although the callee knows the time of the dial and both round trips.

**Fix.** `IncomingCall::can_notify_caller` refuses a ring whose notice would miss the caller's deadline. The
invite's age now includes the time that the command has waited. Four round trips of over 1.11 s do not fit in 4.5 s,
so such a call fails at both ends.

A ring whose notice is *lost* remains, and no protocol removes it. Whichever message is the last before the ring, it
or its answer can be lost, so one end acts without the other knowing. The caller's end message, or 4.5 s without its
first packet, ends that ring. Deferring `call_connected` until the first packet was rejected: that packet does not
show that the caller has heard of the ring.

In full: suppose that the callee rings exactly when `call` succeeds, whatever is lost. Take a call that rings, and drop its last message. The
sender cannot tell, so it acts as before; the receiver must then too. Repeat that until no message is left: the callee rings without an
invite. The deadline of 4.5 s makes the number of messages finite, so retries do not help. The only choice is which error remains, and
a success without a ring would break `no_stale_ring`.

The argument holds, but the error did not: it said that the callee "did not ring", which the caller cannot know. It now says that no ring was
confirmed and that one may have happened, as does `cancelled`. The code stays `unreachable`, because the call has certainly ended and a retry is safe.
`outcome_unknown` for every dated invite would cover each call to an offline user too, and using it only after a reply would show a blocked caller that the user is online.
`LostNoticeTest.ErrorDoesNotDenyTheRingAndTheRingEnds` failed with the old message.

**Test.** `LateRingTest` sweeps the round trips from 1 to 2 s. The other `LostNoticeTest` is expected to fail.
`DistantCallTest` had required the late ring at 1.2 and 1.4 s, and now forbids it.

**Cost.** A margin of 60 ms: a call whose notice would arrive in the last 60 ms fails.

**A second ring.** A model, as a tester, saw a `call_id` ring again after its `call_ended`, at the callee's newer session. A caller that has not heard of a ring keeps
inviting until its deadline, so that a takeover does not fail the call. Each ring has its own permit and proof of freshness, so no promise is broken, and
[the manual](../../docs/calls.md#commands) now says so. The same session rings again if the caller also misses its `reject` for two loss timeouts.
The two `DatedInviteTest.DialWhose*` tests show both cases, and that the second ring reaches the caller.

## Outcome

The second ring at one session is fixed. The callee remembers for 60 s how it ended a ring, and answers a later invite of that dial with a call that has already
rung and ended, so the caller gets `ok` and `call_ended` with `rejected`. The key is the caller's ephemeral key, not the `call_id`, which an application may reuse.
`DialWhoseRejectionTheCallerMissedIsRejectedWithoutASecondRing` replaces the test that required the second ring.

The first ring is a limit, by the proof above. So is a ring at a newer session, which has received nothing that differs from a first invite.
`ErrorDoesNotDenyTheRingAndTheRingEnds` tests what holds in that run, and the expected failure beside it is deleted.
