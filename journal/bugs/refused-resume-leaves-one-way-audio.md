# One refusal of a resume left the phone unheard

**Found by** an outside tester, a model. The phone replied 500 to the re-INVITE that ended a hold.

**Cause.** Every refusal but 491 kept the previous state, which suits only a refused hold.

**Fix.** A resume is repeated every 2.5 s, and its fifth refusal ends the call.

**Test.** `test_refused_resume_is_repeated`.
