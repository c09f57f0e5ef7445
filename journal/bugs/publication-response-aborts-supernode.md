# Two requests from any account aborted any supernode

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** A publication of 100 stale updates for one user ended the supernode at an assertion in `wire::Writer`.

**Cause.** Each stale update made a new `VersionListWriter`, so the response's size was never bounded. The messenger
and the link port then asserted a size that input decides.

**Fix.** One writer bounds the response. The port drops an oversized message or response, and lets an oversized
request time out, so no other size that input decides can abort a peer there.

**Test.** `UnexpectedInputTest.ResponseToManyStaleUpdatesFitsADatagram` and `LinkTest.OversizedPayloadIsDropped` both
aborted before the fix.

**Cost.** One allocation for each message of the index.
