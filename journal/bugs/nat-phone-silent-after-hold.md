# A phone behind a NAT had no audio after a long hold

**Found by** an outside tester, a model. The mapping expired during a hold of 135 s, and both directions stayed silent after the resume.

**Cause.** Only a changed SDP address reset the latch.

**Fix.** Each offer and answer admits a new stream in place of a silent one. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_audio_follows_a_phone_behind_a_nat`, `RtpSourceSelectorTest.ResumeAdmitsOneNewStream`.
