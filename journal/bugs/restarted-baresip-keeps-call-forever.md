# The gateway never ends the call of a restarted baresip

**Found by** an outside tester, a model. baresip is killed during a call, and started again. After 18 media timeouts the call is still connected, and another caller gets `busy`.

**Cause.** `Dialog::send_probe` uses OPTIONS, and ends the call only on 481, 408 or a transport error. RFC 3261, 12.2.2, lets a phone answer 200 without the dialog.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_call_ends_if_a_restarted_phone_accepts_every_options` in `tests/e2e/test_sip_known_issues.py` is expected to fail. A scripted phone answers as baresip does.
