# A quarantined RTP port accepts the account's previous handset

**Found by** a tester, a model, in the fix that lets a phone reuse its own quarantined port.

**How it shows.** Only quarantined ports are ready. A handset has missed the end of its call, and another behind the same NAT calls under the same account. If the first sends first, it gets the new call's audio.

**Cause.** `phone_id` is a hash of the account, not of the handset.

**Not fixed yet,** and it has no test. Undoing that fix would silence every call of a phone with a constant SSRC on a small gateway; this leak stays within one account.
