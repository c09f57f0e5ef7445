# One replica that did not serve kept NoSupernodes from firing

**Found by.** A model, as a tester.

**Symptom.** With one replica cut off and every supernode stopped, no alert fired.

**Cause.** Such a replica exports the pool that it saw last, and the rule took the maximum.

**Fix.** That rule, `SupernodePoolFull`, `ClientReportsMissing`, `ReplicaNotServing` and the dashboard read those gauges
from serving replicas only.

**Test.** Two new cases of `alert-rule-tests.yml` fail with the rules of ff51f76. The tester's script passes.

**Cost.** Operators must reload the rules.
