# Audio went to the old RTP port after a re-INVITE

**Found by** an outside tester, a model. The old stream lasted 40 ms beyond the 200, and the new port got no packet.

**Cause.** The re-INVITE reset the latch, and the old stream's last packets took it again.

**Fix.** A new address in the SDP retires the selected source. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_audio_follows_a_phone_behind_a_nat`, `RtpSourceSelectorTest.NewAddressRetiresTheOldStream`.
