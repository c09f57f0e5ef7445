# Responses add `received=::` to other hops' Via headers

**Found by** an outside tester, a model. A proxy forwards an INVITE from an IPv6 phone. In the response the second Via ends with `;received=::`. A request with `maddr` in a lower Via gets 400.

**Cause.** `parse_via` in `sip_stack.cpp` runs for every Via header, but Sofia-SIP replaces its placeholder only in the topmost.

**Fix.** Only the topmost Via is checked and changed, because no response is sent to another.

**Test.** `test_response_repeats_a_lower_via_unchanged`.
