# A phone's silence suppression showed relays when its user spoke

**Found by** an outside tester, a model. A phone sent RTP in every other second, and the relayed frames followed it.

**Cause.** The gateway encoded a frame only when a packet arrived.

**Fix.** `InboundTranscoder` buffers the samples, and yields one frame every 20 ms. It conceals what is missing. Its first buffer [cut gaps into speech](late-rtp-cuts-gaps-into-speech.md).
Adding silence only to long pauses was rejected: the phone's jitter and packet duration would still have marked the speech.

**Cost.** A call from SIP is delayed by a second jitter buffer, of at least 40 ms, and a silent phone costs as much CPU and bandwidth as a speaking one.

**Tests.** `test_frames_continue_while_the_phone_suppresses_silence`, and two of `InboundTranscoderTest`. `test_media_is_exchanged_only_with_the_phone` had counted frames, which required the leak. It now listens for the tone of the refused packets.
A model that had not written the change reviewed it. The new test fails if the gateway accepts late and repeated packets, and also if it accepts another host's.
