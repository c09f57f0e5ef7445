# Debian 13 and etcd 3.5

## Problem

The project did not compile on Debian 13, and refused its etcd 3.5.16. That version returns a Unix listener before it would wrap it in TLS
(`newListener` in `client/pkg/transport/listener.go`), so `unixs://` serves plain HTTP. Its client side still uses TLS.

## Options for TLS

| Option | Verdict |
|---|---|
| etcd listens on a loopback TCP port with `https://` | Not built. Each member would need a further free port, or the supervisor would have to find one that the kernel chose. Any local user could connect |
| **The supervisor is the TLS server, and etcd listens on `unix://` in the private runtime directory** | Chosen. One code path for both versions, which no longer depends on what etcd does with its TLS flags. The check of each stream's first byte is deleted |

The cost in CPU time was not measured. OpenSSL now does for incoming connections what Go did.

## What else differed

| Part | Change |
|---|---|
| Abseil 20240722 | The monotonic wait compiles unchanged. Its version check is deleted, and its static assertions stay |
| RocksDB 9.10 | Two signatures. Its table format 6 is unreadable for 7.8, so both column families are fixed to 5 |
| etcd's WAL and database | No change. The database is preallocated to 16 MB, through which the bit flip test ran for over 10 minutes; it now covers twice the used size |
| `-Werror` | Only with the tested compilers |

## The upgrade

`check_host_upgrade.py` moves 3 and 5 replicas into a Debian 13 root under writes, with no fault, a wiped old replica or a power loss after each host.

- Both runs with a wiped replica first failed. I guessed etcd's cluster version. The log showed table format 6: I had fixed it for the accounts' family only.
- With that fixed, all six pass.
- My guess was right for another case, tried by hand. If the last host with 3.4 is away for 16 s, it is removed, the cluster version becomes 3.5, and its etcd exits
  with "incompatible with current running cluster". Nothing is lost, and the others serve. That host must be upgraded, which the runbook says. Meanwhile it logs about 20 failed admissions a second.

## The whole script

`tools/test_debian_13.sh` built everything in a new root, with the SIP and echo cancellation libraries. With two workers on six shared cores, its end-to-end stage was stopped at 46%, so the upgrade step did not run.

| Tests | Result |
|---|---|
| 2,566 unit tests | Two failed. One was [a fault of the low rate](../decisions/low-rate.md#the-encoder-kept-its-bandwidth) that libopus 1.5 exposed, and the other failed on Debian 12 too |
| The first 393 end-to-end tests | One failed: in `test_restore_of_the_old_program_raises_the_epochs[0.2]`, a new peer printed nothing for 5 s, at a load of about 80. Not traced |

## The script's first complete run

On 71c0e920, beside another run of all tests. **It exited with 2**: all 2,809 unit tests, the simulations and the six upgrade cases passed, and 580 of the 584 end-to-end tests that are expected to.

| Failure | Cause |
|---|---|
| Both cases of `test_wall_clock_step_affects_no_sign_in_back_off_or_expiry` | The test's. This libfaketime also shifts the times that `statx` returns, so the state directory looked like a copy. It now leaves file times alone |
| `test_record_number_out_of_range_names_the_integer_range` | The test's: CLI11 words the message differently |
| `test_examples_sign_in_call_with_audio_and_resume` lost its last tone | Not traced. The load was near 100, and a stall of the example by about a second would do it. It then passed 11 times on Debian 12 at that load |

All four then passed in that root. The whole script was not repeated.
