# Signed histories

**Problem.** [K1](../bugs/K1.md), [K3](../bugs/K3.md) and [a machine that is restored alone](../bugs/one-restored-machine-replaces-quorum.md) lose
acknowledged writes in one way: replicas with old data form a quorum, and nothing on their machines shows that an operator has
moved on. Only clients connect the two sides. [An earlier check in the client](../bugs/K1.md) failed because no counter that a
directory keeps orders two forks. The operator's signing key is on neither side, so a number that it signs does.

## The rule

A replica serves only while its log has the newest signed history that it has verified, and only requests that name no higher
one. A client drops a reply that names a lower one than its own. `models/signed_history.pml` was checked before the code was
written, and five weakened variants fail. One of them shaped the code: a reply must name the history under which its request was
*accepted*. Otherwise a replica that is fenced between proposal and reply vouches for a log that lacks the history.

| Choice | Rejected alternative | Why |
|---|---|---|
| A document of its own, with the configuration's chain of signers | A field of the signed configuration | `restore` runs from a replica's files, which may be outdated. It would sign retired keys under the highest serial, and a staged restore would use up a serial that the operator's next rotation needs |
| The log must have exactly the signed number | At least that number | `restore --epoch-floor` needs no key, so an unsigned number can be as high as one likes |
| A resize adds 1 to the version, and `sign-network` signs what a serving majority reports | A new number for each resize | The count commits long after `add-replicas` has returned, on hosts without the key. A new number would also raise the epoch floor, and make every client read its lists |
| The fence stops only the front ends | Stop etcd's member | `backup` then still works, which gives the way back from a mistake |
| The way back is `backup` and `restore` | A `keep-history` command | The abandoned history has granted higher epochs, so the kept one needs a new floor, and thus a formation. A fenced directory takes no write, so its backup is complete |
| 32-bit epochs, with numbers 2^22 apart | 64-bit epochs | A session row fills its cache line |
| The demand for a history follows authentication | Before it | I tried that first. `EveryCorruptedRequestIsDroppedAndCounted` failed, as a corrupted version was answered |

## When a restore takes effect

One mistaken `restore` must stay harmless, and the restore of a majority must not be undone. Replicas cannot tell the two apart
while a restored one is down, but the ledger can: it counts the replicas that were restored from one backup. The command that
completes a majority writes the history into its replica's `runtime_dir`, unless some replica is serving. That exception covers
two mistakes in a row. With `--history`, the operator has decided beforehand.

## What no design can close

Take a run A in which the operator does nothing, and the replicas S restart. Take a run B in which the operator starts a history
elsewhere, and S is then rolled back, or was down all along. Let client C receive nothing in B that depends on the command. The
disks and messages of S and C are then equal in both runs. In A they must serve C, or no directory could restart unattended. So they do in B. An
expiring lease from the operator would separate the runs, at the price of an outage whenever the operator is away.

Likewise, two restores of one backup onto new machines, with no ledger, have equal inputs, and so choose equal numbers.

Three gaps of the first version are [closed](../bugs/K8.md#the-last-three-gaps).

## Cost

4 bytes in each request and reply, and 6 in each keepalive response of a network that has a signed history. One atomic load for each
request. An emergency needs the signing key, or `sign-history` where it is. No throughput was measured.

## One replica no longer grows in place

Between one replica and three, etcd had two voters, with rules of their own for a lost second voter, an empty disk and a missing
third replica, and [one crash could still stop it](../bugs/leaving-replica-crash-stops-directory.md). The first machine alone could also be rolled back
to a quorum. Those rules and two models are deleted. The change now costs an outage of one backup and one restore.

A plain `backup` and `restore` would lose the writes between the two, and the new replicas need files with the network's keys. So both resize commands
have `--for-restore`, which fences the directory first.

| Test of the former procedure | Replaced by |
|---|---|
| `test_single_replica_grows_and_the_leader_is_removed` | `test_count_changes_from_and_to_one_only_by_a_restore_that_loses_no_write` |
| `SecondVoterTest`, `UnfinishedAdditionTest`, `CrashOfTheFirstAddedReplicaStopsNoWrite` | `AddedReplicasAreNeverAdmitted` |
| `CrashOfTheLastLeavingReplicaStopsNoWrite`, `RemovalRightAfterACrashStopsNoWrite`, `InitialVoterOfAShrunkCountStopsWithoutTheOtherVoters`, `OnlyReplicaZeroBecomesTheSoleVoter` | `CountNeverFallsToOne` |

These reproduction scripts of testers resize from or to one replica in place, which is now refused:

| Script | Replaced by |
|---|---|
| `one-rolled-back-machine-replaces-quorum` | `test_rolled_back_machine_does_not_serve_beside_the_quorum`, `test_single_machine_rolled_back_to_before_its_growth_is_fenced` |
| `added-replica-crash-stops-directory` | `AddedReplicasAreNeverAdmitted` |
| `failed-addition-blocks-next-restart` | `test_addition_is_repeated_after_each_of_its_steps`, `test_growth_from_one_is_cancelled` |
| `removed-replicas-advise-lossy-recovery` | `test_removed_replicas_do_not_say_that_recover_loses_nothing`, from five to three |
| `removed-replicas-ignore-tunnelled-requests` | `test_removed_replica_redirects_a_tunnelled_request`, from five to three |
