# The console's `set_mute` and `hang_up` waited for earlier commands

**Found by** an outside tester, a model. In an outage, the other end heard 8.4 s of the microphone after `set_mute on`.

**Cause.** The console read no further line while it waited for a reply.

**Fix.** While it waits, it looks ahead in the input, and starts each call control that it finds. The replies keep their order. It stops at a `call` and at a command that reads a password, and in a script also at a query of the call.
Submitting every line at once was rejected: a script's commands would share one deadline, and prompts would mix with replies.

**Test.** `test_console_controls_a_call_while_earlier_commands_wait`.
