# A repeated `invisible` lost to another device's older choice

**Found by** an outside tester, a model. A laptop without a network chooses `online`, and is switched off. The phone signs in, and chooses `invisible`, which the account already has. The laptop then signed in, and started online.

**Cause.** A choice that equalled the current value was never sent. So the account kept an old `presence_epoch`, and the laptop's was higher.

**Fix.** Every `set_presence` is sent. So is every `presence` of `sign_in`, and an `invisible` of the device whose epoch is above the account's.

That alone made a new leak, which a test showed: strangers see an invisible user as signed out in `presence_epoch`, so each repetition revealed a later session. The account now also keeps `first_invisible_epoch`, and strangers see that.

**Cost.** One log entry for each repetition. That includes each `sign_in` that names a `presence`, which the harness's do not.

**Tests.** `RepeatedChoiceTest` and `InvisiblePartyTest.RepeatedChoiceDoesNotShowALaterSession`.
