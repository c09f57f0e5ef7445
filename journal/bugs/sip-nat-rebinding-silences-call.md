# A new NAT port silenced a SIP call

**Found by** an outside tester, a model. The router lost its mappings, and the call stayed up without audio.

**Cause.** Only the SDP's own port replaced the latched one.

**Fix.** The selected stream is followed by its SSRC and sequence numbers. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_audio_follows_a_phone_behind_a_nat`, `RtpSourceSelectorTest.StreamIsFollowedToANewNatPort`.
