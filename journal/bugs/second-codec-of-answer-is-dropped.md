# Audio in any but the first codec of an answer was dropped

**Found by** an outside tester, a model. The phone answered with PCMA and PCMU, and sent PCMU.

**Cause.** The gateway decoded only the answer's first format.

**Fix.** It decodes any format of its offer, and changes the decoder at most once a second. The tester's script counts frames, which [now flow in silence too](silence-suppression-reveals-speech.md), so the test listens for a tone.

**Test.** `test_phone_is_heard_in_any_offered_codec_and_from_a_new_nat_port`.
