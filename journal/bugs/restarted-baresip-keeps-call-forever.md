# The gateway never ends the call of a restarted baresip

**Found by** an outside tester, a model. baresip is killed during a call, and started again. After 18 media timeouts the call is still connected, and another caller gets `busy`.

**Cause.** `Dialog::send_probe` uses OPTIONS, and ends the call only on 481, 408 or a transport error. RFC 3261, 12.2.2, lets a phone answer 200 without the dialog.

**Fix.** The probe is an INFO without a body, which a phone without the dialog must refuse with 481 (RFC 2976). As before, any other refusal keeps the call. A re-INVITE would show the same, but makes a muted phone renegotiate every minute.

**Test.** `test_call_ends_if_a_restarted_phone_accepts_every_options`. `test_call_of_a_restarted_phone_ends` now expects INFO.
