# Malformed JSON requests were executed

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Requests with a NUL byte, a repeated key, or a missing, null or boolean `id` were executed. An `id` above
2^64 came back rounded.

**Cause.** See [import-stops-at-nul](import-stops-at-nul.md). Also, reading `id` inserted a null, and a large
number passed through a double.

**Fix.** The same parser, and one scan that takes the text of a valid `id`.

**Test.** Three `JsonProtocol` tests failed before the fix: `RequestOfWhichAPartWouldBeIgnoredIsRefused`,
`RequestWithoutAValidIdIsRefused` and `ReplyRepeatsEveryDigitOfTheId`.

**Cost.** A program that omitted `id`, against the manual, is now refused.
