# A log entry names the rules that apply it

**Problem.** Replicas stop at different revisions, so after an upgrade the new program applies entries that the old one has applied elsewhere. If it writes one other byte, the digests
differ for good. Each change used to select its new rule by some field that only new code sets, and [one forgot to](../bugs/upgrade-under-load-splits-stores.md).

## Options

| Option | Finding |
|---|---|
| A field for each change, as before | It needs a new field even where no data is new, and nothing notices a missing one |
| The old program drains the log before it stops | A killed or absent replica cannot, and the released programs do not |
| A version in the store, raised by a log entry | A late batch of the old program would follow that entry. It would be applied alike everywhere, but by rules that its proposer did not fill it for |
| The version in each batch (chosen) | The first byte was a format version already, which the released programs refuse with a message if it is higher. It costs no byte |

A rolling upgrade would need the new program to propose by the old rules until every replica is upgraded, and so two forms of each new command. It was not built.

## The guard

`generate_log` writes a random log with every command of a version, over 14 users, with duplicates, failed conditions and three loss markers. `print_log_digests`, compiled against
the released code, gives the digest after each entry. `ReleasedLogTest` replays both logs in under a second, with and without restarts.

Once, with 40,000 entries for each version, the present code matched 0.2 and 0.3 at every entry. So the presence key was the only difference that this generator can show. By gcov, the
stored logs miss these branches that write: the limits on contact requests, dial ids and admissions, a forgotten token, and the start of a history wait. The test pins three limits as constants.
The generator has no entries of 0.1 or of the interim release, which only the archives of `test_upgrade.py` cover.

## Stores that 0.3 has split

They differ only in the presence keys of the users who added contacts in the replayed entries.

| Option | Finding |
|---|---|
| Erase the advanced steps, to get the state of 0.2 | After 31 steps the key's version rises, and the store does not show how often that happened |
| Let one store win | It needs a second digest that leaves the keys out. Without one, a store that is wrong in another way could win |
| Each disputed replica appends its advanced keys, and every store keeps the highest (chosen) | The entries commute, a repeated one changes nothing, and any other difference stays disputed |

A replica appends them only while no client of 0.3 has signed in, which bounds their number by the replayed entries. If two stores become equal first, the third is outvoted and replaced, as usual.
A store that 0.3 upgraded without a dispute needs nothing. One that is later rolled back to 0.2's files replays by the corrected rule, and is outvoted and replaced too.
