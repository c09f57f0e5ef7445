# With PulseAudio, the default echo delay leaves most of the echo

**Found by** an outside tester, a model. On PulseAudio 16.1 with a null sink, the echo falls by 2 to 14 dB with the default of 120 ms, and by about 40 dB with 80 ms.

**Cause.** Inferred: `EchoCanceller` delays its reference by 60 ms at the default, so a shorter echo precedes it. `SoundDevice` never reads the stream's real delay.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** None. It needs a PulseAudio server, and the result depends on the machine's load.
