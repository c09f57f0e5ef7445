# A replaced device that supernodes refused stopped polling

**Found by** a model, when an unrelated change altered the random stream of `DeviceThatReturnsInAnOutageLearnsWhenTheDirectoryIsBack`. With 24 other lengths of the outage, 5 missed the 5 s, by up to 1.7 s.

**Cause.** The index refused the device's record, so its supernodes detached it. A detached client without a call does not poll, and its validations and searches had gaps of 8 s.

**Fix.** It polls while a supernode's claim that it is replaced awaits a validation.

**Cost.** These polls have the usual interval, so they stay within the 1,000 a second.

**Test.** `RefusedDeviceTest.KeepsPollingUntilTheDirectoryIsBack`. Two of its six lengths failed before.
