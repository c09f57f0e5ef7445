# Opus settings

**Problem.** A call has 60 bytes of Opus per 20 ms. The size is constant, because a relay is a
stranger's machine and variable sizes reveal speech. The first encoder (53dd8b9) also turned on in-band
forward error correction, on the guess that redundancy can only help. The test that speaks 5 s of
tones through a killed relay then lost 1.10 s of audio, spread over the whole call.

**Cause.** Encoding and decoding the same ten tones with libopus 1.3.1 and no network gave:

| 24 kbit/s, constant | Frames of 250 with at least half of the tone's amplitude |
|---|---|
| FEC on, expected loss 10% | 203 |
| FEC on, bandwidth capped at wideband | 203 |
| FEC off | 250 |

The likely reason is that the redundant copy leaves too few of the 60 bytes for the frame itself.

**Choice.** FEC is off, and the decoder conceals losses. The comparison used tones, not speech; FEC
at a higher rate was not tried.
With FEC off, the killed relay costs a gap of 0.10, 0.14 and 0.12 s in three runs on loopback.
