# The time of each client command

`tools/measure_commands.py client --contacts 10 4999`, on four shared cores at a load average of 57 to 105, before the change below:

| Milliseconds: median (worst) | text, 10 contacts | JSON, 10 contacts | library, 10 contacts | C, 10 contacts | text, 4,999 contacts | JSON, 4,999 contacts | library, 4,999 contacts | C, 4,999 contacts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 15 (23) | 15 (19) | 9.7 (11) | 6.3 (12) | 16 (17) | 12 (16) | 9.6 (12) | 5.1 (21) |
| `create_account` | 5.4 (5.4) | 8.5 (12) | 6.3 (20) | 16 (20) | 8.7 (15) | 9.6 (10.0) | 6.1 (22) | 6.7 (8.0) |
| `sign_in` | 40 (58) | 39 (47) | 40 (60) | 39 (43) | 41 (50) | 34 (56) | 38 (46) | 66 (67) |
| `list_contacts` right after it | 30 (32) | 40 (46) | 38 (42) | 27 (35) | 374 (399) | 357 (374) | 356 (411) | 354 (429) |
| `get_status` | 0.2 (0.3) | 0.4 (2.0) | 0.1 (0.1) | 0.2 (1.9) | 5.9 (13) | 0.3 (1.5) | 0.1 (6.7) | 0.3 (4.1) |
| `update_profile` | 6.8 (17) | 6.3 (8.4) | 3.7 (22) | 4.8 (13) | 4.3 (6.9) | 6.4 (11) | 10 (10) | 7.7 (12) |
| `get_profile` | 15 (16) | 14 (14) | 13 (20) | 9.8 (28) | 11 (17) | 11 (19) | 9.5 (16) | 13 (20) |
| `set_presence` | 1.4 (2.1) | 7.4 (11) | 1.1 (2.0) | 1.0 (5.1) | 7.2 (7.3) | 5.6 (7.6) | 8.0 (9.2) | 9.0 (11) |
| exit | 4.0 (4.4) | 3.4 (6.0) | 3.3 (6.8) | 0.9 (1.4) | 2.5 (6.4) | 5.1 (6.1) | 4.8 (7.8) | 2.3 (8.0) |
| start and resume | 46 (59) | 45 (54) | 49 (50) | 46 (48) | 48 (51) | 52 (55) | 47 (62) | 47 (64) |
| `add_contact` | 18 (22) | 17 (19) | 11 (15) | 22 (23) | 21 (29) | 18 (22) | 10 (29) | 31 (125) |
| `remove_contact` | 29 (31) | 17 (29) | 13 (14) | 21 (37) | 24 (34) | 23 (27) | 24 (26) | 22 (33) |
| `block_user` | 23 (26) | 16 (30) | 21 (35) | 24 (24) | 36 (53) | 44 (47) | 30 (32) | 30 (45) |
| `unblock_user` | 32 (41) | 17 (22) | 15 (24) | 27 (31) | 21 (24) | 16 (35) | 13 (17) | 35 (37) |
| `remove_contact` for the whole list | 41 (48) | 17 (21) | 29 (30) | 33 (43) | 4,282 (4,360) | 3,739 (3,758) | 3,392 (3,506) | 3,771 (3,796) |
| `add_contact` for the whole list | 37 (39) | 32 (33) | 31 (36) | 31 (36) | 3,945 (4,036) | 3,833 (4,186) | 3,495 (3,801) | 3,621 (3,777) |
| `list_contacts` | 28 (28) | 22 (28) | 28 (32) | 37 (41) | 211 (237) | 247 (256) | 209 (248) | 263 (279) |
| `change_password` | 14 (16) | 16 (24) | 15 (17) | 16 (18) | 19 (24) | 10 (11) | 14 (24) | 15 (27) |
| `call` | 50 (69) | 53 (57) | 47 (55) | 51 (62) | 61 (69) | 55 (78) | 75 (88) | 67 (81) |
| `hang_up` | 0.2 (1.0) | 0.9 (7.1) | 0.1 (0.5) | 0.3 (1.1) | 0.3 (0.6) | 0.4 (0.7) | 0.1 (0.2) | 0.2 (1.9) |
| `reject` | 0.6 (0.7) | 0.4 (1.6) | 0.2 (0.3) | 0.7 (1.6) | 0.2 (1.6) | 0.5 (1.3) | 0.3 (0.4) | 0.5 (0.7) |
| `answer` | 18 (23) | 14 (25) | 11 (11) | 24 (31) | 27 (27) | 18 (20) | 15 (17) | 15 (26) |
| `set_mute` | 0.2 (0.2) | 0.2 (0.2) | 0.0 (0.9) | 0.2 (0.2) | 0.2 (0.4) | 0.3 (0.3) | 0.1 (0.2) | 0.4 (5.1) |
| `set_hold` | 0.1 (0.1) | 0.1 (0.2) | 0.1 (0.1) | 0.2 (0.2) | 0.1 (1.8) | 0.6 (1.0) | 0.1 (0.2) | 0.2 (3.4) |
| `set_hold` until the other end's `call_held` | 0.4 (0.4) | 0.4 (0.5) | 0.8 (1.1) | 0.4 (1.1) | 0.7 (3.6) | 1.0 (1.1) | 0.6 (1.0) | 0.5 (3.6) |
| `get_call_report` | 0.2 (0.3) | 0.4 (0.5) | 0.0 (0.0) | 0.2 (0.4) | 0.2 (0.2) | 0.2 (0.4) | 0.0 (0.1) | 0.2 (0.2) |
| `sign_out` | 14 (18) | 23 (33) | 18 (23) | 12 (35) | 14 (22) | 16 (21) | 12 (15) | 17 (23) |

## The worst gap: `list_contacts`

No interface is much slower than another, and only `list_contacts` grows with the list. It takes 11 round trips: the first page, 312 more in windows of 48, and 105 queries for names.
The client's CPU time was a further 77 ms, over half of it in the allocator and the JSON library. The reply's objects were built from initializer lists, and the whole array was
copied whenever its parent grew and again when `ok` was put in front. The names were in a `std::map`.

| JSON, 4,999 contacts; three alternating runs of ten commands, at a load average of 170 | Median ms | Worst ms | Client CPU ms for each |
|---|---|---|---|
| Before | 279, 259, 285 | 384, 309, 354 | 77, 77, 76 |
| Without the copies, and with a hash table | 226, 220, 235 | 283, 342, 469 | 46, 47, 45 |

The two changes were not measured apart. Reading the cached contacts' names beside the pages would save 3 of the 11 round trips. It was not built: two windows can overflow
a default socket buffer, and a saturated directory would serve the names of lists whose first page it refuses.
