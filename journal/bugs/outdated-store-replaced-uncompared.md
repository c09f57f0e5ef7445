# A differing store replaced a sound one that was too old for the log (partly open)

**Found by.** A model, by reading. I reproduced it on real processes.

**Symptom.** One store lacked an account, one was lost, and the sound one was behind the trimmed log. Both other replicas
downloaded the first, the sound store was deleted, and all three answered `unknown_user`.

**Cause.** Digests are compared at one revision, which a store reaches only through the log. The leader trimmed the log on the
claims of stores that had confirmed nothing, and the download deleted the older store.

**Fix.**

- While a store is unconfirmed, or contradicted since its last confirmation, the log is kept for an absent replica up to
  2 GiB, whatever `log_retention_mib` says. The limit of 200,000 entries stays, because a
  [longer catch-up was quadratic](quadratic-catch-up.md).
- An intact store that such a source replaces moves to `replaced-N`.
- If two confirmed stores have come to differ while they ran, a copy of either is
  [marked](differing-store-spreads-by-checkpoint.md), so it outvotes neither. This case was only reasoned: I could not make
  a running store differ with a consistent digest.

**Open.** If the log was trimmed first, the differing store still spreads. The old store and the new one are then at different
revisions, with no entries between them, and each difference could be the effect of a write. So no comparison exists. The old
store cannot serve either, because it lacks acknowledged writes. The remaining choice is to stop until an operator decides,
whenever one store is lost and another is outdated, although the third is almost always sound. The case needs two faulty disks of three.

**Attempt at waiting.** The outdated replica was made to download nothing from a source that lacks confirmation. Each cell is one run on
real processes, read 40 s after the start. One store was lost and one outdated in all four.

| The third store | Downloading, as now | Waiting |
|---|---|---|
| Differs | Three serve, and a sign-in gets `unknown_user`. The sound store is in `replaced-1`. `backup` succeeds | One serves, and a sign-in gets `unknown_user`. `backup` is refused |
| Is sound | Three serve, and `backup` succeeds | One serves, and `backup` is refused |

So waiting prevents no wrong answer, and keeps no store that `replaced-N` does not keep. It does prevent a backup of the differing store. But no
later comparison can end the wait, so it leaves a sound directory with one usable store. (The replica that had lost its store had none
either, which was not traced.) It is not kept.

**Test.** `test_store_that_an_unconfirmed_one_replaces_is_kept` and the last assertion of
`test_unconfirmed_store_is_not_backed_up_and_keeps_its_log` failed before the fix. `CopyDecidesNoDisputeOfTwoConfirmedStores` and
`RetainsMoreForAnAbsentReplicaWhileAStoreLacksConfirmation` are new.
`test_store_that_is_too_old_for_the_log_contradicts_a_differing_one` is expected to fail.

**Cost.** Such a download needs room for both stores, and the operator deletes `replaced-N`. A dispute of two confirmed stores needs
the third store or the operator. The replicas' status has three new fields.

## Outcome

With [certificates](../decisions/certified-stores.md), the differing store does not open, so it replaces nothing: `test_uncertified_store_replaces_no_store_that_is_too_old_for_the_log`. That test expects a refusal where its
predecessor expected a sign-in, because no sound store can follow the log. A store that applied an entry wrongly after the last certificate is still copied, and the older one is archived. That remainder is [K7](K7.md).
