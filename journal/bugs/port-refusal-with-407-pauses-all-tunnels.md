# A 407 for one forbidden port pauses all tunnels

**Found by** an outside tester, a model. Squid accepts the credentials for port 443, and answers 407 for other ports. A peer is callable after 10 to over 30 s, against about 1 s with 403.

**Cause.** `HttpProxy::handle_response` takes every 407 for wrong credentials, and sets one retry time for all destinations.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** `HttpProxy.ExpectedFailureRefusalOfOnePortWithAcceptedCredentialsPausesNoOther` is expected to fail.
