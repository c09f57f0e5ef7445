# The exported failure rate read low in a cascade

**Found by.** A model; the manual stated it as a limit.

**Symptom.** `call_failure_rate` of `status` left out the calls to clients that had no supernode.

**Cause.** A caller cannot tell such a callee from a stopped one, so it reports both as unanswered.

**Fix.** Clients report their time without a supernode. `status` takes that share of the calls to running clients as
failed, up to the number of unanswered calls. So do the dashboard and `CallFailureRateHigh`. `CallsFailing` still counts
only reported failures, beside `ClientsUnattached`.

**Test.** `FailureRateIncludesTheCallsToOrphanedClients` failed with the estimate reverted, and a new case of
`alert-rule-tests.yml` with the old rule.

**Cost.** It is an estimate, which assumes that such clients are called as often as others. It was not compared with a
storm.
