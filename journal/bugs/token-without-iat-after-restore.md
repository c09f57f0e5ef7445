# A token without `iat` is refused for a day after a `restore`

**Found by** a model that read [the fix that voids tokens](restore-revives-tokens.md).

**Cause.** Such a token counts as issued 24 hours before its `exp`, because that is the longest lifetime that the directory accepts.

**Proof.** Take a token with `exp` = T and no other date, and a `restore` less than 24 hours before T. In one run the service issues it five minutes before T. In another it has issued the same bytes just before the loss,
and the lost part of the log has used it. The restored directory has equal inputs in both runs, and must refuse the token in the second.

| Option | Verdict |
|---|---|
| A shorter lifetime for tokens without `iat` | Shortens the wait, and refuses at all times tokens that 0.3 accepts |
| `nbf` in place of `iat` | Sound for a `restore`. But a revocation uses the same date, and would miss a token that was issued for later use |
| The longest lifetime that the backup has seen | The lost period may have used a longer one |

**Open.** `RestoredTokenTest.ExpectedFailureNewTokenWithoutIssueTimeIsAccepted` shows it. OpenID Connect requires `iat`, so only other issuers are affected.
