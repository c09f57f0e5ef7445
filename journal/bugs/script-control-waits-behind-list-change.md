# A script's second call control waited for the directory

**Found by** an outside tester, a model, as a gap in [an earlier fix](console-mute-waits-for-directory.md).

**Cause.** After a script's control, the console looked no further ahead until it had printed that reply, which follows those of earlier list changes.

**Fix.** It looks ahead once the reply is ready.

**Test.** `test_script_controls_a_call_while_a_list_change_waits`.
