# A 407 for one forbidden port pauses all tunnels

**Found by** an outside tester, a model. Squid accepts the credentials for port 443, and answers 407 for other ports. A peer is callable after 10 to over 30 s, against about 1 s with 403.

**Cause.** `HttpProxy::handle_response` takes every 407 for wrong credentials, and sets one retry time for all destinations.

**Fix.** A 407 pauses all tunnels only if its port is 443, or one to which a tunnel has been opened. Otherwise it pauses only the other ports. Requiring an earlier success instead would still pause a peer whose first tunnel has a forbidden port.

**Cost.** Wrong credentials can reach the proxy in two bursts every 10 s, not one.

**Test.** `HttpProxy.RefusalOfOnePortPausesNoAllowedPort`. `RefusedCredentialsPauseEveryTunnel` now dials port 443.
