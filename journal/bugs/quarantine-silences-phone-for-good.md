# A quarantined port silenced a phone with a constant SSRC

**Found by** an outside tester, a model, as a regression of [the quarantine](../decisions/sip-media-address.md). Once every port had had an unconfirmed end, no call of that phone behind a NAT had audio.

**Cause.** The phone's new stream had the address and SSRC of its own earlier one, which the port excluded.

**Fix.** The record names the phone's account, and excludes nothing in that account's calls. No other user's call is exposed by that. A trunk's calls are of different people, so they keep the exclusion.

**Test.** `RtpPortPoolTest.EarlierSourceIsExcludedOnlyForOtherPhones`.
