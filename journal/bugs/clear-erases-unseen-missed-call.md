# `clear_missed_calls` erases a call that has had no event

**Found by** a model, in a run with 300,000 clients whose users clear their lists right after reading them. About 39 of 4,600 missed calls had neither an event nor a listing. **Open**, without an attempt.

**Cause.** A clear erases every entry at its position in the log, as documented. One that has arrived since the list was read goes too.

| Option | Finding |
|---|---|
| Erase only the entries that have had their event | One that was listed before its event would return after the clear |
| Keep the event of an erased entry | A list that follows an event must have its entry |
| The clear names the highest entry that the device has shown | It would work. A list's pages carry no entry numbers, so it needs new fields in the page, the request and the log command. Not built |

**Test.** `MissedCallTest.ExpectedFailureCallThatAClearErasesHasHadItsEvent`.
