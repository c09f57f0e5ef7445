# /health reported a lagging replica as serving

**Found by.** A model, in [the audit](../results/audit.md).

**Symptom.** While a replica redirected its clients, `/health` and the gauge `serving` said that it served.

**Cause.** `assess_health` ignored the lag.

**Fix.** Its state is `lagging behind a majority`, and it does not count as serving.

**Test.** `test_lagging_replica_redirects_its_clients_until_it_has_caught_up` has a new assertion, which fails at
ff51f76.

**Cost.** None.
