# One table for the commands of a client

## Problem

A review counted 18 files for one command. `reset_password` confirmed it: its name stood in an array of enumerator names, a
syntax table, three predicates of the command queue, the peer's dispatch, two switches for its replies, the library's header and source,
and a benchmark's switch. Seven commands, three events and a C interface were about to follow.

## Options

| Option | Result |
|---|---|
| An X-macro that also generates `CommandKind` | One file less. But the public header would no longer be readable as a reference, and its enumerators carry the documentation. Not built |
| Protobuf messages, with reflection for JSON | The client links only protobuf-lite, which has no reflection, and the public structs of 0.2 must stay. Not built |
| A `constexpr` array in a header | Each row's JSON code would be parsed by every file of the peer. Not built |
| A `switch` that returns a row, in one source file | Chosen. `-Wswitch` makes a missing row a build error, which an array cannot |

The row holds the name, the help, the parameters, the handling component, what the command waits for, and the two forms of its reply. A command now
touches `types.hpp`, the table and its component, and `client.hpp` for an optional one-line shorthand. The shorthands are inline, so they are no symbols.

What stays outside the table: the ordering rules between particular commands in `CommandQueue` (a `set_presence` waits for a `block_user`). They are
relations between two commands, not properties of one.

`bench_library` no longer calls each shorthand, since each is one call of `execute_command`.

## The C interface

| Option | Result |
|---|---|
| One function and struct for each command | Every command and field changes the ABI |
| Opaque handles with getters by name | Stable, but it is a second JSON, and each binding needs a dozen more functions |
| JSON strings in and out | Chosen: 11 symbols. Every language has a parser, and the parser on our side is already fuzzed |

Messages are pulled, not delivered by callbacks. A callback on a foreign thread needs the interpreter's lock in Python and a thread attachment in
Java, and cannot be used after finalization. An eventfd serves event loops.

`libcedarline.so.0.3` changes its soname with each minor version, because applications allocate its structs. C symbols only there would have been stable in
name and still needed a relink. So the same objects are linked a second time, as `libcedarline-c.so.1`. A thin wrapper library that depends on the C++ one
would be smaller, but needs the JSON code exported, or two copies of it.

A wrong guess: the handle's struct was first marked with hidden visibility, like `Client::Runner`. GCC then hid every function that takes it, and only 3 of
11 symbols were exported. The unit tests link statically and passed; the test of the installed library's symbols found it.
