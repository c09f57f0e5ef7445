# A trunk that sends from another port gets no response

**Found by** an outside tester, a model. A trunk names port 5060 in Via, without `rport`, and sends from another. The 401 goes to the source port, against RFC 3261, 18.2.2.

**Cause.** `SipStack` sets `NTATAG_SERVER_RPORT(2)` for every source, which only phones behind a NAT need.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `test_response_to_a_trunk_goes_to_the_port_in_via` in `tests/e2e/test_sip_interoperability.py` is expected to fail.
