# A SIP phone that had missed its BYE took another user's call

**Found by** an outside tester, a model. Two phones shared a NAT. The muted one missed a BYE, and unmuted while the other's call rang on the same RTP port. It heard that whole call, and the right phone got nothing.

**Cause.** Ports were reused in rotation whether or not the phone knew of its call's end, and the host's first sender kept the call.

**Fix.** A port is in quarantine until the phone confirms the end. A call that has to take such a port ignores the earlier stream, and any stream that precedes its SDP. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_phone_that_missed_its_bye_gets_no_later_call`, `test_only_a_port_whose_call_has_ended_at_the_phone_is_reused`, `RtpPortPoolTest.PortOfAnUnconfirmedEndIsTakenOnlyIfNoOtherIsReady` and `RtpSourceSelectorTest`.
