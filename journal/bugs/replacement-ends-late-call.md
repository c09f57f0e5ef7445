# A password change ended a later call, or left the device without a session

**Found by** outside testers, models, in a simulation and on real processes of version 0.3.

| How it showed | Cause |
|---|---|
| A change ended with `outcome_unknown`. The device restarted, and connected a call through witnesses. When the directory returned, both ends reported `superseded` | The directory refused the restored session's old resume token, and any such refusal ended the session |
| A call rang while the replacement of the certificate was unanswered, and ended when that committed | The device must ring in an outage, and its request may commit at any later time |
| After a permit of the witnesses, the device had no session for up to 15.9 s, and calls to it failed | The replacement ended the session at its commit, and was granted only after the fence |

`scenarios/cases/password-change-drops-call.toml` dropped 5 to 8 of about 300 calls on each of six seeds.

## Fix

A restored session whose old token is refused adopts the pending one, as the resume does. Only a refusal of that one ends it.

The replacement has two steps. The first lets the certificate [expire](snapshot-dials-after-password-change.md), which ends no call whenever it commits, and is answered once its fence has finished. Unless a call has begun, the device then sends
the replacement, and starts no further call. That keeps the expiry's login epoch, and fences it again, so that the parties of a copy's call get their notices. `models/replacements.pml` was written first, and has three variants that fail.

The directory now gives callers the location hint of a session whose certificate has expired. The witnesses' verdict on such a certificate no longer ends a call.
An outside tester found that it still ended a ring as `superseded` when the directory fell silent. That ring now lasts until its permit expires: `RingOfARevokedCertificateDoesNotEndAsSupersededInAnOutage`.
It also ended the session when an `invisible` was shown to the witnesses in an outage: `InvisibilityKeepsTheSessionOfARevokedCertificateInAnOutage`. They still do not record that choice.

| Option | Verdict |
|---|---|
| A deadline in the replacement | An entry carries the time of its proposal, not of its commit |
| Move the call to the new certificate | Needs a message between the ends, and relays that keep a replaced session's call |
| The other end ignores a replacement | The call of a copy would go on too |
| The first step as a session request | In a storm, the second could wait minutes for a sign-in slot without a certificate. As a resume, the first step takes the slot, and returns a token for the second |

My first version ended the session before the second step. In a random storm, the directory died in that round trip, and the user had no presence for 67 s: `OutageBetweenTheTwoStepsKeepsTheSession`.
A session that waits so requests no permit, which would delay its own grant by 3 s.

An earlier entry called the second row a limit of any design. It rested on one request doing both things.

**Cost.** One more round trip, log entry and fence for each password change. If the directory fails between the expiry and the grant, the device is uncallable until the directory returns, as it was before
between the commit and the grant. A directory of 0.3 takes the first step for the whole replacement.

**Tests.** `ReplacementCallTest`: `CallOutlastsTheRecoveryOfAnUnacknowledgedChange`, `CallThatRingsWhileTheDirectoryIsSilentOutlastsItsLateAnswer` and `DeviceRingsWhileItsCertificateIsBeingFenced` failed before.
The scenario drops no call on eight seeds.

## What remains

The device cannot dial between the expiry and the end of the fence: `ExpectedFailureDeviceDialsWhileItsCertificateIsBeingFenced`.

A callee cannot tell the old certificate's device from a copy, so either both can dial with it or neither. A new certificate is released only once no permit for the old one is valid, which is up to 15.9 s after the witnesses' last.
While those two rules hold, the gap can only be moved: waiting before the expiry would let a stolen copy dial for as long. The revocation was given priority.

By the same two rules, a directory that fails in that gap leaves the device without a valid certificate, and only the directory can sign one: `ExpectedFailureDeviceRingsInAnOutageBetweenTheTwoSteps`.
Releasing the new certificate before the fence has finished would shorten the gap to a round trip. It changes a safety rule of the rosters, and was not tried.

An outside tester left two leads, each seen once and not traced. A snapshot from between the two steps resumed after its original had been killed. A restored session in a call answered `call` with `unavailable`, not `limit_exceeded`.
