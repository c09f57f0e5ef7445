# Any caller learned the address of a relay-only callee

Found by a model, as a tester. A caller, even a blocked one, named its own socket as its relay or attachment. The
callee sent datagrams there, without a ring.

**Cause.** Only the direct path was guarded. Checking that an address is a supernode would not help: any account can
run one.

**Fix.** Until it has a permit, a callee ignores the caller's relays, and sends signals only through its own
attachments. A relay-only callee does so for the whole call. It says so in its state (`owns_all_relays`), and
reserves the standby in the caller's stead, so a lost relay still costs no gap. For a caller on TCP it prefers
supernodes on port 443.

Only the callee is restricted: two ends that each use only their own relays share none. That left the caller's address, which is solved below.

**Test.** `AddressPrivacyTest` and `RelayOnlyCalleeTest`.

**Cost.** One compatible field. A call to a relay-only callee has four spares, not ten, and costs supernodes 14
datagrams, not 13. A caller whose firewall admits only its own attachments gets no audio from such a callee. A
caller of ff51f76 keeps reserving a relay that is never joined.

## The caller's address

A callee that ran a supernode learned the address of a relay-only caller, from its invite or from its packets to the callee's relay.

| Option | Verdict |
|---|---|
| The relay-only end owns every relay | A hostile callee claims to be relay-only too |
| A reservation that names a second relay, with its own handshake | A second life cycle in the reserver, and in the offers |
| An attachment passes datagrams on unchanged | Chosen. The foreign relay sees an ordinary guest, so challenges, rebinding and searches work as they did |

The proxy keeps each path as a reservation, so the budget, the low rate and the limits for each user apply. Until the named address answers, it gets a standby's 750 bytes a second for each path.

**Tests.** `RelayOnlyCallerTest`, whose first case was the expected failure. The tests of a relay-only callee had made both ends relay-only; they now make only the callee so.

**Cost.** Only a relay-only caller pays. Each packet takes one more hop and a link's header, and the pool carries the call twice. A first call between two such ends costs supernodes
34 datagrams, not 14, including new links. Losing one relay after another left a gap of 200 ms, where it had been shorter. Without an attachment, the caller reaches no foreign relay.
No benchmark was run again, although those of relayed calls use this option.

**Open.** The ring takes about nine round trips by count, not four. Calls connect at 400 ms and fail at 700 ms, where they used to ring (`ExpectedFailureConnectsAtRoundTripsOf700Milliseconds`).
A forwarded notice could carry the relay's cookie for the proxy, which would save two.

That and a second reply [were built later](../decisions/ring-latency.md#the-relay-only-caller), and the test at 700 ms passes.
