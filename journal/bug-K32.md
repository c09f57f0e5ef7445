# The checker excused late ends of replaced sessions (partly open)

**Found by** a model, in the [audit](audit.md). The 5 s rule excused an end for 30 s after any regained path, and any end
whose primary was cut off from the directory.

**What that hid.** Without the first excuse, `tests/mutants/takeovers.toml` failed on 7 of 120 seeds, and 3 of those also
with it: a device reported `superseded` after 5.3 to 14 s. Supernodes leave there all the time. The device's hint named
none of its attachments, so its notice depended on the index, whose lookups failed or were stale.

| Change | Failed seeds of 120 | `directory_amplification` in `real-morning`, 3,000 clients |
|---|---|---|
| Validation after 5 s of silence, and no acknowledgement of a lookup without a session; not kept | 7 | |
| A client updates its hint whenever that names none of its attachments; not kept | 0 | 1.92 |
| The same, once three attachments have failed since the hint was set | 0 | 1.43 |

The first row is the run described above; the unchanged program failed on 4 of 48, at an amplification of 1.23. The second
row also failed the bound of `test_supernodes_that_are_short_of_cpu_time_do_not_collapse`.

**Fix.** The last row. The checker now allows the 30 s only if the directory was faulty, or out of reach of the end or its
primary, because a returning device must then retry its validation.

**Open.** A hint that is stale after fewer failures still leaves the notice to the index. The second excuse remains too.
Limited to times when no supernode reaches the directory, `tests/mutants/scenario.toml` failed on 4 of 48 seeds, with ends up
to 13 s after the takeover. In each, the few supernodes that reached the directory had just returned or been promoted.

**Tests.** `TakeoverDeadline.DeviceMustLearnAfterItsSupernodeIsReconnected` failed with the old rule.
`AttachmentsTest.UpdatesAHintWhoseSupernodesItHasLostOneByOne` failed without the new rule for hints.
`TakeoverDeadline.ExpectedFailurePrimaryThatIsCutOffFromTheDirectoryIsNoExcuse` shows the remaining excuse.

**Cost.** More updates of hints in a storm, as in the table.
