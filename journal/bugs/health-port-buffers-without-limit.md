# One request to the health port grew a replica's memory without limit

**Found by.** A model, as a tester.

**Symptom.** A request line of 600 MiB took 1,030 MiB. A `Range` header multiplied the response, and idle connections
delayed `/health`.

**Cause.** cpp-httplib checks the length of a line only after reading it.

**Fix.** A small server on the event loop, which `probe` uses too. It reads at most 8 KiB, ignores `Range` and bodies,
and closes a connection after one response or 10 s.

**Test.** `test_health_port_reads_and_writes_a_limited_size` fails at ff51f76. The tester's script passes.

**Cost.** 32 connections at most. A longer request gets status 431.
