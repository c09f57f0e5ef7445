# One module for earlier formats

**Problem.** The store and the recovery rules each read several formats. Old table files also kept a [chance of a stale block](page-checksums.md) until their next compaction.

| Format | Now |
|---|---|
| Commit records 2 and 3, the file `unconfirmed-copy`, table files without page checksums | `RocksStore` refuses them. `migration::open_store` converts them once, and compares the contents with the digest |
| History numbers that follow from a generation number | Converted when the generation file or the store is opened. The rules read the field |
| Loss markers of 4 and 5 bytes | Applied by the module. They cannot be rewritten, because some stores have applied them already |
| `session` records 1 to 4, contact tables 3 and 4, uptime histories 1 and 2, `network` records 1 | Converted when the peer loads one. An uptime history's missing public address has no value in the present format, so its reader asks the module about it |

A trailer that is appended in place could be torn on every replica by one power loss, so each file is copied and renamed. A compaction would do that too, but is paced to 48 MB/s with one thread.
A store of a million keys and 0.6 GB took 4.2 to 4.8 s in three runs, of which 2.8 s were CPU time, from the page cache and at a load of 80. The upgrade's outage grows by that. A store of format 2 has no digest,
so only the comparison between replicas finds its stale blocks: `ExpectedFailureStaleBlockIsDetectedWithoutADigest`. No conversion can do better by itself. Such a file is, byte for byte, a sound one with the outdated
values, and nothing else in that store depends on them.

These are still handled where they are read:

| Format | Why |
|---|---|
| Disks without a network id | Nothing in them shows their network, so a conversion would label a foreign disk as sound. The rules compare several replicas' disks instead |
| Log entries without a nonce, and those of earlier commands | Replicas compare their logs by these bytes, and must apply them alike |
| Key and network files of 0.1, the `quota_ramp` switch | They are the operator's files, which a replica may not rewrite. They have the present version number, and only lack optional keys |
| Accounts and login times without their trailing fields; takeover items without a process counter | Replicas compare digests of these bytes, and entries of 0.2 still write them |
| Device secrets of 0.1 | They are on the clients, which exchange them in a renewal |

## Dependencies and account fields

No file of `peer`, `supernode`, `witness`, `client`, `overlay`, `protocol`, `link` or `api` includes one of `directory/`. `cedarline` links no library from there, and neither gRPC nor RocksDB.

An attribute of an account needs one line of `account_attributes.proto`, and no change to the codec. These are the files under `src` that name each of the later ones:

| Attribute | Files |
|---|---|
| `request_budget_time`, `owner_change_time`, `presence_process_counter`, `deleting_session_id` | 3 |
| `limited_request_mask` | 4 |
| `grant_key_step` | 5 |
| `checked_deletion_count` | 6 |
| `purge_count` | 7: five of the directory, its contact table included, the wire message and the client |
| `chosen_presence` | 26, for the whole feature, which also has a field in the session row, the grant and the client's files |

So storing a field meets the goal of six files. A field that clients also read can exceed it.

## The size of the recovery code

`recovery/`, `supervisor/` and `etcd/` went from 9,781 lines to 9,592: one helper runs etcd's commands, one pauses the member, the forwarder's periodic check closes outdated connections, and the client
and the watcher of a member declare each method once. About 15 of those lines moved to `migration`. The rule for [slow disks](slow-disks.md) then added 39, so they have 9,631. That is 1.5% fewer.
A larger cut would have to drop a guarantee: the relays for cut links, unsigned histories of one replica, or the disks without a network id.
