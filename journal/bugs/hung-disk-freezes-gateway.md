# A hung state directory stopped the gateway's signalling

**Found by** an outside tester, a model. One line was superseded, and the `stat` of its file hung. Another phone's BYE got no response.

**Cause.** The session's thread checked that file under a mutex which the SIP thread takes at every tick. The SIP thread also deleted that file, and wrote `@rtp-port`, itself.

**Fix.** The session's thread does both without the mutex, and the port file has a thread of its own.

**Cost.** A kill can lose the port records of its last milliseconds, and a hung disk those beyond 500 writes. The exit still waits for a session's thread that hangs.

**Test.** `test_hung_state_file_stops_no_call`.
