# A call to a dead SIP phone was listed as `no_answer`

**Found by** an outside tester, a model. The phone was registered, and had not rung. The entry was `offline` only if the caller waited for 32 s.

**Cause.** The gateway's peer counts a call as ringing before the INVITE is sent. The gateway corrected that only when the INVITE failed, and not after the caller's hang-up or at its own shutdown.

**Fix.** It rejects as offline in those cases too. For a ring that has just ended, the peer then reports the dial again, and the callee's later report replaces the reason.
A shorter timeout of the INVITE would fail calls to slow phones, and leave earlier hang-ups wrong.

**Cost.** One more report for such a call, whose entry is `no_answer` until that arrives. It stays so if the gateway's thread stalls until the ended call is erased, two loss timeouts later.

**Test.** `test_call_to_a_dead_phone_is_missed_as_offline`, which failed before.
