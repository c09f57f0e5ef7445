# A re-INVITE with another address for the same socket silenced a phone behind a NAT

**Found by** an outside tester, a model, as a regression of [the new choice of the stream](../decisions/sip-media-address.md). The SDP changed to the public IP, or to a new STUN port, and the stream continued.

**Cause.** A new address retired the selected stream for good. That this case is rare was a wrong guess.

**Fix.** A retired stream that sends 25 more packets, while no other sends, is selected again. Any new stream still replaces it.

**Cost.** Such a call is silent for 0.5 s. After a transfer to a silent party, an old party that keeps sending has the call until the new one sends.

**Test.** `RtpSourceSelectorTest.RetiredStreamThatContinuesAloneIsSelectedUntilANewOneStarts`.
