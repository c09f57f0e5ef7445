# One failed poll kept a replaced session online

Found by a model, as a tester. After an outage of over 60 s, the poll that followed the repair was neither tunnelled nor repeated.
[The entry of the related fix](K32.md) has the correction and its cost.

**Test.** `DeviceThatOutlastsTheNoticeLearnsWhenOnlyItsSupernodesAreReconnected` failed before the fix.
