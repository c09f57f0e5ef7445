# After a re-INVITE for the same socket, one stray packet took the call

**Found by** an outside tester, a model, as a gap in [an earlier fix](new-sdp-address-of-same-socket-silences-call.md). Another socket behind the phone's NAT sent one RTP packet, and received the other party's speech for the rest of the call.

**Cause.** A retired stream that was selected again stayed replaceable by any packet, for good.

**Fix.** That ends with its 75th packet, after 1.5 s. A new stream must then send 25 packets while the retired one sends none. Without that rule, an old party that outlasts a transfer by 1.5 s would lock the new one out.

**Cost.** The re-INVITE still admits any new stream for 1.5 s. After such a re-INVITE, a continuous stray stream can replace a phone that sends nothing for 0.5 s. After a transfer behind a NAT to a party that is silent for 1.5 s, an old party keeps the call while it sends.

**Test.** `RtpSourceSelectorTest.RetiredStreamThatLastsIsReplacedOnlyAfterItHasStopped`.

## What remains

`RtpSourceSelectorTest.ExpectedFailureStrayStreamTakesNoCallAfterAReinvite` shows the first cost. Its packets are also exactly those of a transfer behind the NAT, in which the old party's last packets precede the new party's first,
and `RetiredStreamThatContinuesAloneIsSelectedUntilANewOneStarts` requires that stream to be taken. No rule can tell the two apart without SRTP. Excluding the streams that precede the re-INVITE would not do:
a PBX gives the new party the gateway's address first, so the right stream often starts early. A stray sender must know the call's port, and share the phone's public IP.
