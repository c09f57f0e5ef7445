# `add-replicas` on a rolled-back machine reinstated a revoked admin key

**Found by.** A model, as an outside tester.

**Symptom.** One of three machines returned to a snapshot from before a revocation, and `add-replicas` ran on it with two addresses. The revoked key could then issue tokens.

**Cause.** The added replicas copy the `[admin_keys]` of the local `replica.toml`, so three of five listed the key. `remove-replicas` could likewise leave the outdated files as a majority.

**Fix.** `add-replicas` copies only the keys that most replicas report, and refuses if the local file lacks one of them. `remove-replicas` refuses if the remaining replicas' majority has other keys than that of all.

**Options.** Filtering alone is not enough: the copies would lack each key that was added since the snapshot, and outvote it. Reports carry only key identifiers. Refusing every difference was tried first, and stopped additions needlessly.

**Cost.** An operator must finish a change of the keys before changing the count.

**Test.** `test_rolled_back_machine_neither_reinstates_a_key_nor_blocks_a_new_one`.
