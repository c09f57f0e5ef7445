# With a stalled log reader, one log line of gRPC blocked the directory

**Found by.** A model, as a tester.

**Symptom.** One plain HTTP request to the peer port of such a replica kept the others from forming a generation.

**Cause.** gRPC wrote to standard error itself, past [the earlier fix](stalled-log-reader-blocks-directory.md), on
the thread that accepts connections.

**Fix.** gRPC and protobuf log through `runtime::write_log`. RocksDB's log was already discarded.

**Test.** `test_stalled_log_reader_of_one_replica_blocks_no_formation` now sends such requests, and failed before the
fix. The tester's script passes. protobuf's handler has no test.

**Cost.** Those lines have no timestamp.
