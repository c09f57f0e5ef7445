# One empty audio frame aborted the example service

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A modified caller sent an audio frame of 0 bytes. The library passed it to `on_audio_frame`, and the example
passed it to `send_audio_frame`, which throws.

**Cause.** The parser enforced only the upper bound of a frame's size.

**Fix.** An empty payload is malformed.

**Test.** `CallFrames.AudioFrameWithoutAPayloadIsMalformed` failed before the fix.

**Cost.** None.
