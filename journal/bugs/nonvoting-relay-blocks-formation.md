# A relay without a vote made formations repeat

Found by a model, as a tester. With one link cut, a returning replica that was no participant was chosen as the relay, and had no
seed.
[The entry of the related fix](cut-link-to-source-repeats-formation.md) has the correction and its cost.

**Test.** `LastThreeRestartWithACutLinkBesideAReturningReplica` failed before the fix.
