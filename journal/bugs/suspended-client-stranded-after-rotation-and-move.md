# A client that slept through a key rotation and a move never reconnected

Found by a model, as a tester. The client stayed signed in but not callable, and every write failed, until it was restarted.

**Cause.** It opened every link with its ticket, which supernodes dropped silently as its key was retired. The replicas' old addresses
were silent too, so nothing told it of the new configuration.

**Fix.** A responder answers such an `open` with `ticket_rejected`, which holds its signed configuration. The client verifies and
adopts it as any other, and renews its ticket. The cookie has validated the address, and the answers are limited to 8 a second.

Rejected: accepting the link as anonymous. If the supernode is the one that lags, the link would stay without its session after the
supernode has caught up.

**Test.** `NetworkUpdateTest.ClientThatWasSuspendedForARotationAndAMoveLearnsFromASupernode`.

**Cost.** A new datagram type, which an older client counts as malformed.

**Run.** Each named test failed without the fix and passes with it. The tester's script prints `holds`.
