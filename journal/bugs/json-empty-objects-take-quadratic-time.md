# A line of empty JSON objects stalled the input for over 20 s

**Found by.** A model, as a tester of the fixes, on the unchanged programs.

**Symptom.** `[{},{},...]` of 1 MB was refused after 24 s.

**Cause.** My fix of [malformed requests](malformed-json-requests-are-executed.md) gave the parser a callback, with
which it scans the parent of each object. Its guard against nested objects began one level too deep.

**Fix.** The first object inside the outermost value ends the parse.

**Test.** `JsonProtocol.StopsAtTheFirstNestedObject` failed before the fix.

**Cost.** None.
