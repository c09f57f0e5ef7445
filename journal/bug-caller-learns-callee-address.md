# Any caller learned the address of a relay-only callee

Found by a model, as a tester. A caller, even a blocked one, named its own socket as its relay or attachment. The
callee sent datagrams there, without a ring.

**Cause.** Only the direct path was guarded. Checking that an address is a supernode would not help: any account can
run one.

**Fix.** Until it has a permit, a callee ignores the caller's relays, and sends signals only through its own
attachments. A relay-only callee does so for the whole call. It says so in its state (`owns_all_relays`), and
reserves the standby in the caller's stead, so a lost relay still costs no gap. For a caller on TCP it prefers
supernodes on port 443.

Only the callee is restricted: two ends that each use only their own relays share none. So a callee that runs a
supernode can learn the address of a relay-only caller, which chose to dial it. That is open
(`ExpectedFailureRelayOnlyCallerSendsNothingToTheCalleesSupernodes`); the two ends would have to chain their own relays, for signals too.

**Test.** `AddressPrivacyTest` and `RelayOnlyCalleeTest`.

**Cost.** One compatible field. A call to a relay-only callee has four spares, not ten, and costs supernodes 14
datagrams, not 13. A caller whose firewall admits only its own attachments gets no audio from such a callee. A
caller of ff51f76 keeps reserving a relay that is never joined.
