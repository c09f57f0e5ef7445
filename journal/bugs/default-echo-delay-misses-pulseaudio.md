# With PulseAudio, the default echo delay left most of the echo

**Found by** an outside tester, a model. On PulseAudio 16.1 with a null sink, the echo fell by 2 to 14 dB with the default of 120 ms, and by about 40 dB with 80 ms.

**Cause.** `EchoCanceller` delayed its reference by 60 ms at the default. The echo's delay there is 60 to 80 ms, so it could precede the reference.

| Option | Verdict |
|---|---|
| A smaller default | The library covers only about 140 ms, so it would lose slower devices |
| `snd_pcm_delay` | Not built. It misses the delay of a Bluetooth device or of a room, and does nothing for an application's own devices |
| **Estimate the delay from the signals** | Chosen |

**Fix.** `EchoDelayEstimator` correlates the changes of the two signals' levels, at 26 lags of one frame. If one lag has held for a second, and lies outside the 40 to 120 ms behind the reference that the library covers well, the canceller restarts with it.
The stated delay is now only the first estimate.

My first version took the correlation of one lag, and moved only for an echo within 20 ms of the reference. An echo that straddles two frames has only 0.5 at each, so it locked late, and left 25 dB. The sum of two lags with a threshold of 0.65 then locked on unrelated synthetic speech. 0.8 does not.

| The tester's script | Echo reduction |
|---|---|
| Before | 3, 6, 21, 26 and 33 dB, at a load of about 150 on 32 cores |
| After | 43 dB in three runs of three, on one core beside a full CI |

**Cost.** A wrong delay leaves echo until about 3 s of the other user's speech have passed. No real room was tried, and its reverberation lowers the correlation; the stated delay then holds.

**Tests.** `PcmVoice.RemovesEchoWhoseDelayIsFarFromTheEstimate`, which failed before, and `EchoDelayEstimator.FindsNoEchoInUnrelatedSpeech`.

## Rhythmic audio

A tester, a model, found a regression. A note every 250 ms correlates at the true lag and one period earlier, so the estimator replaced a correct delay, and left 3 to 10 dB.
The delay in use now stays while one of its lags has 60% of the best correlation. The script then gave 58 dB or more. With a wrong stated delay, such audio can still select a wrong lag until speech follows.
`PcmVoice.KeepsACorrectDelayForRhythmicAudio` failed before.

**A lead**, seen once by that tester: with a stated delay 20 ms above the true one, the canceller restarts once, and removes only about 10 dB for 5 s.
