# `sign_out` dropped earlier writes

Found by a model, as a tester. Writes that preceded `sign_out` failed with `not_signed_in` or `outcome_unknown` on a
healthy network.

**Cause.** `sign_out` ended the session at once.

**Fix.** [The command queue](../decisions/command-order.md) starts it after the earlier replies. An acknowledged write now replies
`ok` even if its session has ended meanwhile, and the writes that a takeover discards get `superseded`.

**Test.** `CommandOrderTest.SignOutFollowsTheEarlierWrites` and `SignOutBehindUnansweredWritesErasesTheSessionInTime`.

**Cost.** In an outage, the session can last 4.5 s past a `sign_out` that follows a write.
