# `tools/measure_directory.py` hangs

**Found** by a tester, a model, on its first use.

**Cause.** The tool imported the accounts into a temporary network, and gave the store to a new one. Since stores name their network, the replicas reported
`data_dir belongs to another network`, and the tool waited 20 minutes without a message.

**Fix.** The work directory keeps the whole network of the import. The tool ends with a replica's last log lines if that exits, or does not serve within `--start-timeout`.

**Cost.** Each replica count needs an import of its own.

**Test.** `tests/e2e/test_measure_directory.py`.
