# A nested array as `command` or `call_id` crashed the peer

**Found by** an outside tester, a model, with a line of 400 kB. Through the C interface it killed the application.

**Cause.** `parse_json_object` refused nested objects, but not nested arrays. `find_dialled_call_id` copied two values, and a copy is recursive.

**Fix.** The parser refuses over 16 levels, so no caller can get a deep value. Not copying those two would have left the next caller exposed. The import of accounts and the C interface's options use the same parser. TOML has
`check_key_depth`, and toml++ its own limit for values.

**Test.** `JsonProtocol.RefusesDeeplyNestedArraysUnderEveryKey`, which ends with SIGSEGV without the fix.
