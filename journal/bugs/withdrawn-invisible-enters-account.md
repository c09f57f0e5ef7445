# A withdrawn `invisible` entered the account

**Found by** an outside tester, a model, on real processes. In an outage a user chose `invisible`, then `online`, and shut down. Her next device was invisible.

**Cause.** A regression of [the witnesses' reports](../decisions/rolled-back-privacy.md#the-second-round). The device showed them only the `invisible`, which they passed on.

**Fix.** It also shows them the version of a choice that withdraws an unstored `invisible`. If that does not arrive, the next device still starts invisible, which reveals nothing.

**Cost.** One more confirmation.

**Test.** `WithdrawnChoiceTest`, which failed before. `WitnessesDoNotUndoALaterVisibleChoice` now loses that confirmation, so that it still has a report to ignore.
