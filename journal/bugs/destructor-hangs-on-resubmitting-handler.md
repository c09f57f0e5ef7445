# `~Client` never returned if a handler submitted again

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A handler that polls the status, or retries after each error, kept the destructor running.

**Cause.** Each refusal during the shutdown called the handler, which submitted the next command, and the drain had no
bound.

**Fix.** The drain has four rounds. The destructor also drops waiting audio frames, and events after 14 s. Replies to
earlier commands are always delivered, since the JSON interface owes each of them to a slow reader.

**Test.** `ClientTest.DestructorReturnsAlthoughAHandlerAlwaysSubmitsAgain` failed before the fix. The dropping of
frames and events has no test.

**Cost.** One exception to "exactly once", which the header states.
