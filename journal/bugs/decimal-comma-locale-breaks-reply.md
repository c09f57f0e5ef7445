# A locale with a decimal comma made a reply invalid JSON

**Found by** an outside tester, a model. The `id` 7.0 came back as `7,0` through the C interface.

**Cause.** The id was copied from the lexer's text, in which the point is the locale's.

**Fix.** The point is restored.

**Test.** `JsonProtocol.FractionalIdKeepsItsPointInALocaleWithADecimalComma`.
