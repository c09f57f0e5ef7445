# Any account can serve at once, and claim any capacity (partly open)

Known from the threat model, which a model wrote. One account raised the directory's free slots from 798 to 66,331,
which silences `SupernodePoolFull`.

**Fix.** The directory counts at most 400 free slots and 8,000 clients for an account. Its samples never weighed
capacity, and gossip already bounded each entry's weight. [An account's gossip](one-account-fills-pool-view.md) is
now bounded too.

**Open.** A new account with `--supernode always` is handed out at once. Its reports equal those of an operator's
new supernode, which a new network needs at once, so no rule on today's data separates them. That takes a list of the
operator's accounts, which was not built.

**No rule without such a list helps.** Accounts are free, and a supernode's owner can run the unmodified program for as long as any
probation lasts, and lie afterwards. The directory then has the same reports from it as from an honest one. A probation so only delays
the liar once, and delays every honest replacement of a lost pool as long. A list contradicts the goal that supernodes are users' machines that
promote themselves. No safety promise trusts a supernode.

**Tests.** `SupernodePoolTest.OneAccountAddsAtMostTheDefaultCapacityToTheFreeSlots` failed without the fix.
`ExpectedFailureNewAccountIsNotHandedOutAsASupernodeAtOnce` shows what remains.

**Cost.** `status` understates a supernode with a larger `--supernode-capacity`, so the alert can fire early.

## Outcome

[Standing](../decisions/supernode-standing.md) now comes from evidence. A new account gets at most one of a sign-in's three supernodes while established ones have room, however many
accounts its owner has, and one that forwards nothing or is silent is evicted.
`StandingTest.NewAccountsGetAtMostOneAttachmentWhileEstablishedSupernodesHaveRoom` replaces the expected failure, which demanded that a network's only supernode be withheld.

**The remainder holds for any design.** Take two runs in which a stranger's machine runs the unmodified program until some time, and in one of them lies afterwards.
Every observer has the same input in both until then. So it gives the machine the same standing in both, and none in both means that users' machines never serve.
