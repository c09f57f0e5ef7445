# `import` refuses a UTF-16 file without naming the encoding

**Found by** an outside tester, a model. A UTF-16 file with a byte-order mark gets "found a NUL at byte N" for each line. Nothing is lost.

**Cause.** `parse_json_object` sees single lines, and the import lacks the check for a UTF-16 byte-order mark that TOML files get.

**Fix.** A file that starts with a UTF-16 byte-order mark gets the message that a TOML file gets.

**Test.** `test_import_accepts_or_names_utf16`.
