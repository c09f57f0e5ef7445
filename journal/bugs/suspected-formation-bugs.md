# Suspected bugs of formation, stores and restores

Models, as testers, had suspected these without reproducing them. Each was tried on real processes.

| Suspicion | Outcome |
|---|---|
| A clock that is ahead at one `restore` raises the epoch floor for good | True, and unavoidable: epochs above that floor are granted. Later commands refuse the correct clock, and [need `--epoch-floor`](K8.md). A clock past 2092 gave the highest floor, after which that option was refused too. Such a clock is now refused; `test_restore_refuses_a_clock_that_would_leave_no_higher_floor` failed before |
| A damaged table footer causes `bad_alloc`, which replaces no store | True, and [fixed](damaged-footer-blocks-store.md) |
| A majority of five once served only 21 s after overlapping kills and pauses | Not reproduced. In 104 rounds of 3 to 8 random kills, starts, pauses and resumptions, a majority served within 1.8 s of the last fault's end, and all five within 3.6 s |
| `backup` and `restore` keep the soft descriptor limit | True of commit ff51f76, whose `backup` fails `test_commands_raise_their_soft_descriptor_limit`. Both now raise it. No store of 64 GiB was tried |
