# A quarantined RTP port accepts the account's previous handset

**Found by** a tester, a model, in the fix that lets a phone reuse its own quarantined port.

**How it shows.** Only quarantined ports are ready. A handset has missed the end of its call, and another behind the same NAT calls under the same account. If the first sends first, it gets the new call's audio.

**Cause.** `phone_id` is a hash of the account, not of the handset.

**Fix.** It is a hash of the account and of the address from which the phone signals. The Contact was the alternative, but a phone can dial without a registration, and with another Contact than it registers.

**Cost.** A phone with a constant SSRC whose SIP address has changed can be silent on a quarantined port, if its RTP address is the same or its sequence numbers continue.

**Test.** `test_phone_that_missed_its_bye_gets_no_later_call[True-ann]`.
