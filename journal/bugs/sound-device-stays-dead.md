# A failed sound device stayed dead, and a hung one blocked the peer

**Found by** a model. A device that was unplugged for 2 s left the call silent. A hung PulseAudio blocked the call's frames, and SIGTERM for 35 s.

**Cause.** The voice engine dropped a device at its first error, and called ALSA on its own thread. `SND_PCM_NONBLOCK` does not bind ALSA's plugins.

**Fix.** Each direction has a thread (`DeviceWorker`), which opens the device again every 500 ms. A device that transfers nothing for 3 s counts as failed. Each failure, hang and
recovery causes one warning. At exit, a thread that is blocked for 1 s is detached: no call can interrupt a plugin.

**Tests.** `test_sound_device_is_opened_again_after_a_failure` and `test_hung_sound_device_blocks_neither_the_call_nor_the_exit` fail with version 0.2. They use ALSA's
file plugin; no real device or PulseAudio was tried. `DeviceWorker` has the warnings.

**Cost.** Two threads, and 20 ms more delay from the microphone. The warnings go to `on_warning` and to standard error; they are no JSON events.
