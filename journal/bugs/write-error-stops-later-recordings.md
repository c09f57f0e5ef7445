# One write error ended `--audio-output` for all later calls

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** After a full disk, later calls were not recorded and gave no warning.

**Cause.** The sink was destroyed at its first error, and opened only at the start.

**Fix.** An error ends the recording of that call. The next call continues after the last whole frame, and warns again
if it fails, also at the limit of 12 hours.

**Test.** `VoiceEngine.WriteErrorEndsTheRecordingOfOneCall` failed before the fix.

**Cost.** None.
