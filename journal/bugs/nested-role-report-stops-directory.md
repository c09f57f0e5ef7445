# One request aborted every replica, at every later start too

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A role report with 99 nested unknown groups was committed, and no replica could parse the command.

**Cause.** The front end copied the client's message into the log command, one level deeper, past protobuf's limit of
100. A command that did not parse was fatal.

**Fix.** Commands are built field by field, list changes too. Applying is total: `parse_entry` leaves out malformed
batches and commands, texts that an account cannot hold and times that would overflow. Every replica leaves out the
same, and counts it as `ignored_commands`. A log that holds such an entry opens. Only a later format version still stops
a replica, with a message, because a newer program would apply that entry.

**Test.** `InvalidEntryTest`: all eight aborted or failed before the fix. `directory_fuzzer` now also commits arbitrary
entries and restarts the replica from its store; 46,000 runs found nothing.

**Cost.** A new kind of command now needs a new format version, or an upgrade that stops all replicas.
