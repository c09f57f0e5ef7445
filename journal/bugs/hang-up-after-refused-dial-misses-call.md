# On a terminal, `hang_up` after a refused dial missed the live call

**Found by** an outside tester, a model. During a call, `call carl` and `hang_up` were pasted together. The dial was refused, and `hang_up` failed with `unknown_call`.

**Cause.** The dial became the latest call at once, and its refusal undid that on another thread, after the next line had been read.

**Fix.** The console reads on only once an immediate refusal would have been handled. My first version waited for a reply that bypasses the handlers' thread, and still failed one round in three.

**Test.** `test_hang_up_that_follows_a_refused_dial_ends_the_live_call` failed before.
