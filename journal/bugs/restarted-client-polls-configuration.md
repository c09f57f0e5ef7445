# A restarted client polled for the network configuration for good

**Found by** an outside tester, a model: 128 requests a second, of 1,111 bytes each, after 4,000 restarts in a `storm`. Restarted `cedarline peer` processes did not poll.

**Cause.** The session handles `started` first. With a store that commits at once, it restores the stored session and broadcasts `signed_in` from there, so `NetworkUpdater` saw `signed_in` and then `started`, which schedules the poll of
a peer without a session. The harness's stores, simulated and real, commit at once; the client's does not.

**Fix.** `started` schedules the poll only without a session. The other components that handle `started` do not depend on its order against `signed_in`.

**Gain.** One request and one reply every 20 to 40 s for each restarted client: by calculation 18,000 datagrams a second after a restart of 270,000. **This lowers the harness's load, and is no gain of the product.**

**Test.** `NetworkUpdateTest.RestartedPeerWithASessionDoesNotPoll`, which counted 6 polls without the fix.
