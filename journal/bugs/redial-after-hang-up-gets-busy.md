# A redial right after `hang_up` got `busy`

Found by a model, as a tester. The invite overtook the hang-up, which takes another path.

**Cause.** The callee counted a call with the inviting session as another call.

**Fix.** That invite waits in its setup, and rings when the hang-up has arrived. It does not end the old call,
because it may be a replay.

Three wrong reasons were corrected with it: a shutdown hangs up, a caller whose sign-out only the permit shows has
hung up, and crossed dials that have connected cannot be rejected.

**Test.** `RedialTest`, `EndReasonTest` and `PermitVerdictTest`.

**Cost.** If every copy of the hang-up is lost, the redial fails with `unreachable`.
