# A dial was listed twice after 128 other calls

**Found by** an outside tester, a model. The second report of a listed call came after 140 calls of another user.

**Cause.** Only the last 128 dial ids were compared, but a frequent caller displaces its own entries, not the others.

**Fix.** The listed entries' ids are compared too. It applies to log entries with the rules of version 0.4.

**Test.** `InboxServiceTest.ListedCallIsRecognizedAfterAnyNumberOfOtherCalls`.
