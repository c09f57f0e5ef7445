# A trunk that sends from another port got no response

**Found by** an outside tester, a model. A trunk names port 5060 in Via, without `rport`, and sends from another. The 401 went to the source port, against RFC 3261, 18.2.2.

**Cause.** `SipStack` set `NTATAG_SERVER_RPORT(2)`, with which Sofia's `agent_check_request_via` adds `rport` to every request. Only senders behind a NAT need that.

**Fix.** The setting is 1, and the parser of the topmost Via adds `rport` unless the source is a trunk's and the Via names no other IP. A call from such a trunk sends its requests to that port too.
Adding it only where the Via's IP differs would need no list of trunks, but would lose a phone that has its public IP from STUN.

**Tests.** `test_response_to_a_trunk_goes_to_the_port_in_via` and `test_trunk_that_sends_from_another_port_gets_the_requests_of_its_call` failed before. `test_response_goes_to_the_source_port_of_a_phone_or_of_a_nat` pins what stays.
