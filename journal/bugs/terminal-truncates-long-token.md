# A terminal cut a token at 4,095 bytes

**Found by** an outside tester, a model. A valid token of 5,301 bytes was refused for its signature.

**Cause.** In canonical mode, Linux discards the rest of a longer line.

**Fix.** A token is read in non-canonical mode, and the console applies the erase and kill keys itself. Ctrl-D there needs an Enter after it.

**Test.** `test_token_is_not_cut_at_the_terminals_line_limit`.
