# After a refused sign-in, a script changed the previous user's account

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** With a mistyped password in `peer < script`, a malformed `sign_in` request, or thousands of lines after a
refused one, the script's writes went to the user whose session the device still held.

**Cause.** [The command queue](../decisions/command-order.md) assumed that a command that arrives after a refusal was given with
knowledge of it. A console submits a line long after it was written, and kept a malformed `sign_in` from the queue.

**Fix.** Both consoles mark the commands that were written before the reply, with `Command::is_pipelined`, and the queue
refuses them. With a backlog of over 32 KiB the writer may be blocked, so every command up to the next `sign_in` counts.
A malformed `sign_in` reaches the queue as an invalid one.

A script that sleeps, or is fed slowly, wrote its lines after the reply, and they still went to the remaining session. Now every line of a text script counts as pipelined.
On a terminal and in JSON, such a line is how a person or a program reacts to the refusal, and belongs to the remaining session. No rule can tell it from one whose writer has ignored the reply.

**Test.** `test_commands_after_a_refused_sign_in_spare_the_previous_user` and `test_line_that_a_script_writes_after_the_refusal_spares_the_previous_user` failed before their fixes.

**Cost.** One field of the library, and one system call for each JSON request.
