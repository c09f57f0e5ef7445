# A SIP phone that had missed its BYE took another user's call

**Found by** an outside tester, a model. Two phones shared a NAT. The muted one missed a BYE, and unmuted while the other's call rang on the same RTP port. It heard that whole call, and the right phone got nothing.

**Cause.** Ports were reused in rotation whether or not the phone knew of its call's end, and the host's first sender kept the call.

**Fix.** A port is in quarantine until the phone confirms the end. A call that has to take such a port ignores the earlier stream, and any stream that precedes its SDP. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_phone_that_missed_its_bye_gets_no_later_call`, `test_only_a_port_whose_call_has_ended_at_the_phone_is_reused`, `RtpPortPoolTest.PortOfAnUnconfirmedEndIsTakenOnlyIfNoOtherIsReady` and `RtpSourceSelectorTest`.

## What remains

A call takes a quarantined port, and an old phone on its host that has never sent to it sends first. `RtpSourceSelectorTest.ExpectedFailureOldPhoneThatHasNeverSentTakesNoCall` shows that.

No rule of selection can fix it. Behind a NAT that rewrites ports, the gateway sees two streams from one IP, and neither phone has stated its public port or its SSRC. Exchange the two phones' ports, SSRCs and start times:
the gateway's inputs are the same, and the right stream is the other one. The only other choice is to refuse the call rather than reuse the port. Then every kill would lose ports for good, until no call is possible. SRTP would identify the sender.
