# `probe` reported success for calls that had no audio, or were never placed

**Found by.** Two models, as testers, independently.

**Symptom.** With every relay killed during a call, the outcome was `success`. SIGTERM before the first of `--count`
calls gave status 0.

**Cause.** The probe checked only that the call still existed after 1 s, and a silent call exists for much longer. The
signal left the loop with its initial verdict.

**Fix.** Both ends must receive another frame after that second, and an interrupted count is a failure.
`call_loss_rate` still counts up to the latest received frame, as documented.

**Test.** Both tests of `test_probe_verdicts.py` failed before the fix.

**Cost.** None.
