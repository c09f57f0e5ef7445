# Three programs, and the build's cost

**Problem.** One program held everything. The harness's `operator new` was linked into production replicas, and a user's
client loaded gRPC and RocksDB: 31.6 MB resident when idle.

## Options

| Option | Outcome |
|---|---|
| One program that loads the directory and the harness with `dlopen` | Not built. The harness replaces `operator new`, which a late-loaded library cannot do. |
| Three programs with new command lines | Rejected: every script and unit file would break. |
| Three programs; `cedarline` runs the others with `execv` | Chosen. The pid, the descriptors and the signal dispositions stay, so `up --json`, systemd and `LD_PRELOAD` work as before. |

`cedarline` looks only in its own directory, not in `PATH`, so that it never runs a program of another installation.
`cli/command_table.hpp` names each command's program once. A command that is missing there aborts its program at the start.

`up` is in `cedarline-directory`, since it creates the replicas' files. It still prints `cedarline ...` as each node's command.

## Idle client

Resident size of `cedarline peer --json`, signed in and attached for 10 s, one run each:

| Build | MB |
|---|---|
| 0.2 | 31.6 |
| Split, without mimalloc | 12.3 |
| And `libprotobuf-lite`, which every schema already used | 10.9 |

**Cost.** A forwarded command loads the client's libraries first. Replicas now use plain mimalloc instead of the harness's
allocator on top of it; the effect on their CPU time has not been measured.

## Build

Two precompiled headers hold the system headers: one for libraries and one with GoogleTest. They contain no header of
the project, so no edit rebuilds them. GCC rejects one if a macro that it read differs, which is why `-pthread`, `-fPIC`
and three definitions are global. The fuzz build has none. A clean release build with the tests took 49 CPU-minutes with
them; the build without them was not timed on the same machine.

`CCACHE_BASEDIR` lets checkouts in different directories share results: a second checkout builds in 76 CPU-seconds.

clang-tidy takes about 19 s for each of 650 files (a sample of 26), or 6.5 minutes on 32 cores. It cannot read GCC's
precompiled headers, so it also finds an include that they would hide. `tools/run_tidy.py` skips a file that has passed with the same inputs.
Running it beside the end-to-end tests would save more, and was rejected because those have real-time deadlines.
