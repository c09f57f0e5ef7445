# After a new NAT port or a restart in a call, a phone could not be called

**Found by** a model, with [the check of baresip behind a NAT](../results/baresip-behind-nat.md).

| Step | It showed as | Cause | Fix |
|---|---|---|---|
| The NAT changes its ports, and the phone hangs up | Calls went to the old port for up to 120 s | Only a REGISTER moved the registration | It follows the phone's requests in a call, and an INVITE with the registered Contact |
| The phone restarts on another port | The line was busy for about 90 s | The probe waited for `media_timeout`, and then for its own 32 s | A REGISTER with a new Call-ID, or a second INVITE, starts a probe at once if no RTP has come for 1 s. It waits 8 s |

The probe cannot go to the new address: that may be another handset, whose 481 would end a live call.

**Cost.** A muted phone that answers nothing for 8 s, just after another handset of its account has registered or dialled, loses its call.

**Tests.** `test_baresip_behind_a_nat_has_audio_after_each_step` failed at each step before its fix, and so did `test_registration_follows_a_phone_that_dials_from_a_new_port`.

## Open requests

A tester, a model, then found two gaps. A hold or BYE that was open when the phone registered from a new port was repeated only to the old one, and the hold's timeout ended the call. It is now sent again to the new port.
And a probe that was open at the phone's restart suppressed the urgent one, which now replaces it. `test_open_request_follows_a_phone_to_its_new_port` and `test_restarted_phone_is_asked_again_while_a_probe_is_open` failed before.
