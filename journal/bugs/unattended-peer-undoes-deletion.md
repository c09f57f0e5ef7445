# A pending unattended peer re-created a deleted account

**Found by** a tester, a model. An unattended peer waits for the directory, and its account is deleted meanwhile. The peer then created it again. By reading, so did one that was killed before it had reported the deletion.

**Cause.** The peer's `sign_in` had a date, but the `create_account` before it had none.

**Fix.** An automatic creation carries the age of the automatic sign-in. A later deletion refuses it with `superseded`, so the peer exits with status 3, as when a deletion ends its session. Its next start creates the account.

Creating at most once in each process needs no change of the protocol, but misses a peer that has not reached the directory yet.

**Cost.** One field of the request and of the log. A deletion has only the replicas' wall-clock time, so the order is known to within their skew and 2 s, or 6.5 s for a retransmitted request. A directory of 0.3 ignores the age.

**Test.** `test_unattended_peer_does_not_undo_a_later_deletion`.
