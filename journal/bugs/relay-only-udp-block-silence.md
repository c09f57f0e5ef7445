# A relay-only callee was silent for 10 s when UDP was blocked after a backlog

Found by a model, as a tester. The slowed timers of its search for relays added up.
[The entry of the related fix](udp-block-after-delay-spike.md) has the correction and its cost.

**Test.** `PastBacklogTest` failed before the fix.
