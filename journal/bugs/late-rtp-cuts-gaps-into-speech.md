# Each recurring delay of a phone's packets cut a gap into its speech

**Found by** an outside tester, a model, as a regression of [the constant frame rate](silence-suppression-reveals-speech.md). Stalls of 60 ms every 2.5 s gave 14 gaps in 24 s.

**Cause.** That fix had its own small buffer, which forgot the jitter after one second and kept no margin. Its silence was a valid frame, so the callee's buffer could not adapt.

**Fix.** The samples pass `audio::JitterBuffer`, which had absorbed this jitter at the callee before. G.711 is concealed with SpanDSP's `plc_fillin`.

**Cost.** At least 40 ms of delay from SIP to Cedarline.

**Test.** `InboundTranscoderTest.RecurringStallsCauseNoGapOnceTheBufferHasAdapted`.

The sanitizers then found that `plc_fillin` of SpanDSP 0.0.6 rotates its history by an overlapping `memcpy`. The transcoder now rotates it first.
