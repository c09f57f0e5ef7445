# A telephone number with parameters got 404

**Found by** an outside tester, a model. A carrier dialled `+15550100;npdi`.

**Cause.** The whole user part was compared, in the request's URI and in From.

**Fix.** `get_url_user` ends at the first `;`, which no name or number may contain.

**Test.** `test_trunk_may_challenge_repeatedly_and_dial_numbers_with_parameters`.
