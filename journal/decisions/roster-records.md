# What a restored directory knows of rosters

## Problem

[The model](witness-model.md) makes each new history wait one lease, 3 h 35 min, before it acknowledges a login, unless it can retire the last roster
and prove that it was the last. Two cases were left to the operator:

1. A network that never had a roster. Its backup looks like one from before the first roster, so every `restore` of a small network would wait.
2. A backup that is a day old. Its rosters have had successors, which the new history does not know, so nearly every `restore` of a large network would wait.

## No rule can use the backup alone

Take two worlds with the same backup, which has no roster. In one, nothing follows. In the other, 31 peers join, get a roster, and are then cut off with the old
device. The restored directory sees the same store and the same peers in both. It must wait in both or in neither. So the knowledge has to come from outside the store.

## Options

| Source | For | Against |
|---|---|---|
| Always wait, with an option to skip | Safe | Every existing procedure stops logins for hours |
| `witnesses = true` in the signed configuration | Safe, even on new machines | Off by default, nobody has witnesses. On by default, case 1 is back. It does nothing for case 2 |
| The age of the backup | No new state | It trusts wall clocks, and proves something only for two minutes |
| Supernodes offer the rosters that they hold | Works on new machines | Logins precede the first offer. A signed roster has hashes, not keys, and no predecessors. The island offers nothing |
| **A file on each replica, outside `data_dir`** | Read before the first request. It has keys and predecessors, so it solves both cases | Lost with the machine |

None but the last was built. A replica writes the live rosters to `runtime_dir/rosters` when that set changes. In a new history it refuses logins until the log
knows that there have been rosters, and then proposes each range's latest roster with its predecessors, if that is later than the store's. The proof that a roster was
the last is unchanged, so an outdated file proves nothing and costs nothing. `--witness-leases` writes the operator's statement into the same file, so neither the loss
marker nor the formation had to change.

## Model

`models/witnesses/records.pml` has 290,138 states with three rosters and two restores, and 10,463,349 with four rosters. These variants fail:

| Variant | Counterexample |
|---|---|
| `IGNORED_RECORD` | A backup from before the first roster does not wait |
| `UNHELD_LOGINS` | A login is acknowledged before the record has reached the log |
| `ADOPTED_WITHOUT_OTHERS` | The latest roster retires, and its predecessor still signs |
| `LOST_RECORD` | The limit that remains: such a backup, on new machines |

A wrong guess: a fifth variant adopted a record that is older than the store, and it passed. That condition only keeps a stale file from hiding a usable roster.

The model has one record, which is written before the first lease. The code has one on each replica, written within a second of the commit, and does not enforce that order: the first
lease follows the commit by at least a second. A replica without the file grants logins until another replica's record has committed.

## Other changes to the model's rules

- A successor waits for 13 members of its predecessor, not 21, to store that it exists. Any 21 acknowledgements then include three of those. With 21, a roster that had lost 11 members
  would have had no successor for a lease.
- The announcement waits until the successor has 21 loaded members. It cannot be withdrawn, and a successor that never gets a lease would otherwise make the next `recover` wait.
- Signed rosters list no predecessors: the store and the file have them.
