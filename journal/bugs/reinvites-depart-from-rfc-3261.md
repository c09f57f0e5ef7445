# Re-INVITEs departed from RFC 3261

**Found by** outside testers, models, in runs and by reading.

| Case | Was | Is | Test |
|---|---|---|---|
| A hang-up while a hold awaits its 200 | No ACK (13.2.2.4) | The BYE waits up to 1 s for the response | `test_answer_to_a_hold_gets_its_ack_after_a_hang_up` |
| The ACK of an INVITE with credentials | Had none (13.2.2.4) | Repeats them | `test_reinvites_follow_rfc_3261` |
| A re-INVITE without SDP, as in a transfer | Only the codec in use was offered (14.2) | All are, that one first | The same, and `SdpTest.OfferForAnInviteWithoutOneHasEachCodec` |
| A re-INVITE with `Require` | 200 | 420 (8.2.2.3) | `test_reinvites_follow_rfc_3261` |
| Two new addresses without a packet between them | The first stream could take the call | It stays retired | `RtpSourceSelectorTest.StreamStaysRetiredAfterASecondNewAddress` |
| 491 | Both ends of two gateways waited 2.5 s | The random delays of 14.1 | None |
| The gateway's re-INVITE gets only a 100 | It blocked every probe and hold | The call ends after 32 s | None |

The two tests on real processes failed before. Sofia's `incoming_cancel` already answers a CANCEL that follows the 200, and its transactions repeat the 200 and the ACK.

**Not changed.** The BYE that ends a second forked answer does not answer a challenge. The other end then learns of the end by its own media timeout.
