# A repeated `invisible` loses to another device's older choice

**Found by** an outside tester, a model. A laptop without a network chooses `online`, and is switched off. The phone signs in, and chooses `invisible`, which the account already has. The laptop then signs in, and starts online.

**Cause.** A choice that equals the current value is never sent (`PresenceClient::choose_session_presence`, `ChosenPresence::flush_commands`). So the account keeps an old `presence_epoch`, and the laptop's is higher.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `PeerKnownIssueTest.ExpectedFailureRepeatedInvisibleOverridesAnOlderChoice` is expected to fail.
