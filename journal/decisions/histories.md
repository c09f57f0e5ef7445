# Histories: when a replica may give up its data

## Problem

Models, as testers, found many ways to lose acknowledged data that share one cause: generation numbers were taken to
order all data. A replica joined any generation with a leader, and a formation took the highest number. But a number
says nothing across networks, after a machine's rollback, or between the two sides of a `recover`. Other finds
were formations that accepted a plan which could not finish.

## The rule

`find_replacement_objection` (`recovery/history.cpp`) is the only decision on deleting or replacing a log or a store.
It takes what a disk has applied: the store's position, also of a store that has failed since, and the log's committed
position. The replacement must be of the same network as the disk and
[the key file](../bugs/foreign-single-replica-replaces-upgraded-stores.md), and either list that position among its ancestors
or have a higher history number.

| Caller | Guards |
|---|---|
| `adopt_generation`, from `install_generation` | `install_seed`, which replaces the log in a formation |
| `adopt_generation`, from `StartGuard::try_admission` | `install_empty_log`, which replaces the log of a learner |
| `find_checkpoint_sources` | `download_store`, which replaces the store, and deletes it first on a full disk |
| `find_plan_defect` | Each participant's data, before anybody accepts a plan, so that `status` shows the wait |
| `find_withholding_reason`, `StartGuard::update_withholding` | Whether a replica offers an empty disk in place of data that it has to keep |

Nothing else removes one. `restore --replace` moves both aside. `import` replaces only a store of revision 0, and `init`
refuses any but its own unfinished one. `backup` deletes only an unfinished backup. `install_directory` deletes the predecessor for these callers. Trimming keeps its own rule.

- **The network id** derives from the root secret, which no rotation changes. Files without one get it when the
  replica next installs a log. Stamping them at the start was rejected: a foreign file of an old version would then be
  this network's. Unstamped, its numbers outrank
  [only a disk with which it shares a generation](../bugs/foreign-disk-of-ff51f76-replaces-directory.md).
- **The history number** is the epoch floor of the loss marker, chosen once by the command. So a repeated formation
  adds no second marker, and the plan alone decides whether one is due. For old files it is the generation number
  divided by 1,000. A new field was needed, because formations without a leader can pass 1,000 in 17 minutes.
- **Status requests carry the caller's status.** A machine whose `peer_addresses` was rolled back learns so from
  the replicas that it no longer lists. Of two forks, the one with the larger replica count is right, since a minority
  can form only with a smaller count. At equal counts nothing shows which is, so they wait.
- **Origins.** One that `init` or `restore` wrote counts as faulty beside a log. The exception is an origin that
  accepted the first formation and missed its end, which marks itself. Without that, one such replica and one wiped
  disk would need an operator.

## Rejected

| Option | Why |
|---|---|
| A foreign replica exits | The others would wait for it. Offering an empty disk needs no operator for service |
| A restored origin outranks logs | One mistaken `restore` would replace two sound disks |
| A full source withdraws its log | It may hold the only copy of a write |
| The origin's mark makes a new offer | Tried. It added a round to each first formation, which three interleaving tests noticed |
| Every voter needs a store before any formation | A wiped replica would delay service by a download. Only a start without a log needs it |
| Keeping all ancestors | They are in each status. 128 generations with a leader are kept |

## Evidence

`models/histories.pml` came first: 3.2 million states, no error, and each of five variants that restore a rule of the old
code loses a write. It takes formations and admissions as single steps. The rules that were added later are checked as follows.

| Rule | Model | Variants that must fail |
|---|---|---|
| A history that one address started is contested | `histories.pml` | `UNCONTESTED_HISTORY`, `JOIN_WITHOUT_THIRD` |
| When a replica withholds its disk | `histories.pml` | `UNCONFIRMED_QUORUM`, `UNSUPERSEDED_FORK` |
| Formations from a store, after `import` and `restore` | `origins.pml` | `UNCOPIED_STORE`, `MISSING_IMPORT`, `IGNORED_STORE`, `PREVAILING_RESTORE` |
| When the placeholder is added and removed | `placeholder.pml` | `LATE_PLACEHOLDER`, `LASTING_PLACEHOLDER`, `NO_PLACEHOLDER` |
| Replica 0 continues without its second voter | `two_voters.pml` | `IGNORED_PROMOTION`, `UNSTORED_CONFIGURATION`, `ANY_VOTER_COUNT` |
| An initial voter is promoted without a wait | `reconfiguration.pml` | `PROMOTED_PARTICIPANT` |
| The rank of a generation without a leader; a full disk as the source | `ancestors.pml` | `LEADERLESS_NUMBER`, `WITHDRAWN_FULL_DISK` |
| The limit on ancestors; the logs that `recover` passes over | `ancestors.pml` | `DROPPED_STORE_ANCESTOR`, `UNFOLLOWED_LOG`, `UNREPORTED_LOG` |
| Empty disks at a count of 1 | `sole_disk.pml` | `ANY_LAST_VOTER`, `EMPTY_FIRST_DISK`, `TWO_EMPTY_DISKS` |
| Disks without a network id | `network_ids.pml` | `TRUSTED_NUMBERS`, `TRUSTED_CONFIGURATION`, `PARTICIPANTS_OBJECT`, `MINORITY_PROVES`, `NO_MAJORITY_EXCEPTION` |
| A participant that has started proves a plan unanimous | `recovery.pml` | None: with three replicas, even one other acceptance was safe |

`network_ids.pml` enumerates single formations; writing it found [a loss](../bugs/foreign-configuration-forms-minority.md).
Only the simulated tier checks the withholding of a disk that precedes the listed ancestors, and a `recover` from a store.

`RandomProceduresTest` mixes imports, backups, restores of all, some or one replica, interrupted recoveries and count
changes with crashes, partitions, and foreign, wiped, redeployed and rolled-back disks and machines. It checks every
applied entry, where each history starts, and the loss that `recover` states. The simulated tier has only the keys' network id, so it
rotates none, and its commands are models of the real ones. With the old rules, 11 of 30 seeds fail. CI runs 60 seeds.

The first long run, of 500 seeds, lost nothing, but four seeds stalled for 60 s. In the three that were traced, the watchdog counted
a withheld disk as a voter, or took an initial voter's quorum from a count that had just fallen to 1. Both are fixed.
Seeds 1,000 to 1,999 then passed, with a check at each commit that a majority of the replica count has the entry. In a
generation that `recover` forms from a minority, [each voter must have it](../bugs/recovered-minority-commits-on-two-of-five.md) until they are a majority.

`test_random_procedures.py` runs the real commands, key rotation included, on real processes between crashes, rolled-back
machines, and removed and foreign replicas. CI runs one seed. A first run of 28 seeds lost no write, but three saw an epoch
repeat after `restore`: since a `recover` under a minute earlier, the checker had signed one user in more than once a second,
which the floor from the wall clock excludes. The test now waits for that clock, and seeds 0 to 23 pass.

`test_upgrade.py` opens the files of release 0.1 and of commit ff51f76, including that commit's `restore` and `recover`,
its logs of added replicas, an unfinished rotation, and every file of a peer's state directory.

## Cost

- A formation of one or two replicas starts no earlier than 1 s after the process.
- After an import into a minority, service waits for one download.
- Conflicting disks, and a disk that has missed over 128 generations (16 before the upgrade), need an operator.
- An abandoned store stays in `replaced-N` until the operator deletes it. Without room for both, the replica waits.
- New protobuf fields in `log/generation`, the store's commit record and the replicas' messages. No version changed.
  Each status request grows by one status, which was not measured.
