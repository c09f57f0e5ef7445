# A repeated `import` or `backup` did not say what to do

**Found by.** `test_interrupted_commands.py`, which kills `import`, `backup`, `restore` and `add-replicas` before each
change to a directory, and `recover` and `add-replicas` before each request.

**Symptom.** After a kill that followed its first installed store, `import` said only that accounts can be imported once.
After a kill that followed its last rename, `backup` said only that its output exists. No data was wrong.

**Fix.** Both now say that the result is complete, and what to do. `test_import` and `test_backup` failed before.
