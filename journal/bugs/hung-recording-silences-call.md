# A hung recording stopped the user's outgoing audio and the shutdown

**Found by** an outside tester, a model. The writes to `--audio-output` hung. The other end received nothing, no warning came, and SIGTERM did not end the peer.

**Cause.** The thread that captures and encodes also wrote the recording, and read `--audio-input`.

**Fix.** Each file has a thread, which reads 0.5 s ahead or queues up to 10 s. A file that is 1 s behind causes a warning, and the exit waits 2 s for each.
`DeviceWorker` was not reused: it drops frames after 0.2 s and at the end of a call, which suits a speaker but not a recording.

**Cost.** The input starts one frame later. A file that hangs when the peer starts still blocks that start.

**Test.** `VoiceEngine.InputFileThatHangsStopsNeitherTheCallNorTheExit`, `BackgroundFile.HungRecordingWarnsOnceAndBlocksNeitherAWriteNorTheDestructor`. `WriteErrorEndsTheRecordingOfOneCall` now waits for the file's thread.
