# A client that needs the tunnel was locked out after it missed a key rotation

Found by a model, as a tester. The client stayed signed in but not callable until it was restarted. Writes and a password sign-in
failed, and a replaced device reported no `superseded`.

**Cause.** It learned the new configuration from `ticket_rejected`, but still opened every link with its retired ticket. The renewal
needed a tunnel, and the tunnel's link needed the renewed ticket. Commit ff51f76 has the bug too, but recovered from a short outage.

**Fix.** While the ticket does not verify under the client's own configuration, new links are anonymous. After the renewal, those
links alone repeat their handshake. Only a newer, signed configuration causes this, so a false `ticket_rejected` cannot. An anonymous
link serves only the tunnel and the configuration, as it does for anyone, and the directory refuses a replaced session's renewal.

Rejected, by reasoning: `set_ticket(nullptr)`. It resets established links, which would detach a client for as long as its renewal
waits for the directory.

**Test.** The three `NetworkUpdateTest.TunnelledClient*` tests failed without the fix and pass with it.
`NetworkUpdateTest.FalseTicketRejectionMakesNoLinkAnonymous` and two tests in `LinkTest` guard its limits.

**Cost.** One more handshake on each link that was opened before the renewal. The wire and the files are unchanged.

**Run.** The tester's script prints `holds`, with short and with the documented waits.
