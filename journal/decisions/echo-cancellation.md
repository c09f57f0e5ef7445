# PCM frames and echo cancellation

## Problem

The built-in voice sent the loudspeaker's signal back to the other user. An application with its own devices had to bring its own codec, jitter buffer and canceller.

## The library

The commit "Compare SpeexDSP with WebRTC on synthetic echo paths" has the program. The speech is 30 s of espeak-ng, at 48 kHz. The room has a direct path and 300
reflections within 100 ms. Each figure is the echo reduction in dB, from one run; "late" is the period from 15 to 24 s.

| Echo path | SpeexDSP 1.2.1, 300 ms filter and suppressor: 0-2 s, 2-5 s, late | WebRTC 0.3: the same |
|---|---|---|
| 40 ms | 6, 28, 45 | 24, 37, 41 |
| 120 ms | 3, 21, 39 | 15, 36, 52 |
| 200 ms | 2, 14, 39 | 5, 5, 25 |
| 120 ms, clocks 20 ppm apart | 2, 19, 15 | 15, 36, 52 |
| 120 ms, clocks 100 ppm apart | 2, 7, 7 | 15, 36, 42 |
| 120 ms, then 140 ms from 10 s on | 3, 21, 29 | 14, 36, 19 |
| 120 ms, a clipping loudspeaker | 3, 19, 24 | 16, 35, 50 |
| Loss of the local speech while both speak | 0.5 dB | 4.1 to 4.6 dB |
| Share of one core | 3.5% | 1.7% |
| Resident size that loading it adds | 0.1 MB | 0.4 MB |

Speex without its suppressor reached 31 dB at 120 ms, and a 400 ms filter was worse than 300 ms in every row.

**Choice: WebRTC.** I had expected to choose Speex, which has the same version in Debian 12 and 13. But a USB microphone and a built-in loudspeaker have separate clocks, and
then Speex hardly works. WebRTC costs one conditional block, because Debian 13 has version 1.3. The unit tests pass with both. Its state exists only during a call.
The idle client then had 11.5 to 11.6 MiB resident (12.0 to 12.2 MB), of which this library has 0.3 MB. The linker's `--gc-sections` saved only 7 kB.

## The delay

Version 0.3 all but ignores the stated delay once it estimates its own: told 300 ms, it removed 4.6 dB of an echo at 300 ms. `EchoCanceller` therefore delays the played
signal itself, and leaves the last 60 ms to the library. The reduction is then at least 25 dB for these errors of the stated delay (16 kHz, second half of 10 s):

| Version | The true delay is shorter by up to | Or longer by up to |
|---|---|---|
| 0.3 | 60 ms | 80 ms |
| 1.3 | 40 ms | 160 ms, the most that was tried |

The default of 120 ms is an estimate from the ALSA buffers. No real sound device was measured. It [missed PulseAudio's delay](../bugs/default-echo-delay-misses-pulseaudio.md), so the canceller now corrects it from the signals.

## The interface

| Option | Verdict |
|---|---|
| A callback every 20 ms, on the library's timer | Rejected. The device's clock drifts against that timer, so each application would need a second buffer |
| The application pushes captured frames and pulls those to play | Chosen. The jitter buffer absorbs the drift, and the library needs no thread for it |

The console's voice is the same `PcmVoice`, driven by a timer.
