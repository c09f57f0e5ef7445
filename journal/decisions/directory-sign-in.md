# The sign-in protocol

## Problem

A resume must cost about 20 µs over three replicas and a password sign-in under 480 µs, over a log
that loses, delays and duplicates entries. No retry or replay may displace a newer login.

## Options

Only the chosen options were built. The figures for the others are estimates.

| Question | Chosen | Rejected |
|---|---|---|
| Password proof | Send the Argon2id output encrypted to the pinned key, and store its hash: one X25519 operation per request | A key pair derived from the password: it also protects recorded traffic if the exchange key leaks, but adds a scalar multiplication to each sign-in and to each of 40M imported accounts |
| Where the password is checked | The challenge is a tag over the verifier, so one replica reads the store once | At apply time: a store read on every replica, and wrong guesses in the log |
| Device and session secrets | Derived from a root secret and an 8-byte id | Stored: 64 more bytes in each 64-byte row, and secrets in the log |
| Exactly once | A condition in each command; the answer is read from the state afterwards | A table of command ids and results, which needs expiry and persistence |
| Linearizable reads | Wait for the replica's next own entry | etcd's read index: it saves a disk write when idle, but is a second mechanism |
| Amplification | Pad each request to the size of its reply | Always a cookie: a second round trip for each resume, and for each permit after the NAT mapping has expired |

## Measurements

`sign_in_benchmark`, three runs, on a 2.6 GHz AMD EPYC with a load average of about 22 on 32 cores.
It sums three state machines and excludes sockets, etcd and RocksDB.

| Sign-ins per entry | Resume (µs) | Password (µs) |
|---|---|---|
| 1 | 36.1, 35.2, 29.7 | 119.6, 106.7, 112.9 |
| 16 | 10.7, 8.5, 7.4 | |
| 256 | 6.2, 6.1, 7.7 | 100.9, 108.5, 108.4 |

A resume is 47 log bytes, or 9.4 MB/s at 200,000 a second. The location hint is 18 of them.

## What the first version got wrong

- A sign-in that was cut off before its first challenge had no condition, so its retry minutes later
  displaced a login made in between. Retries now state the age of the command. Login times were
  first kept in memory only, because the log clock stopped while all replicas were down: a login from
  before an outage could look newer than a command given during it, and refuse that command for
  good. A random fault schedule then showed a retry displacing a newer login just after a restart.
  Storing the times, but admitting the retry across a stop of the clock, still failed 1 of 40
  schedules. Now each replica also stores the clock's origin on its own `CLOCK_BOOTTIME`, so the clock
  runs through a restart. After a reboot of every host it errs toward refusing the retry.
- `superseded` does not mean that a write was not applied: the reply to an earlier transmission may
  have been lost. The row keeps one byte of the previous session's write sequence, and the client
  reports `outcome_unknown` unless that byte rules the write out.
- Rate limits keyed by session alone let a tunnel's supernode exhaust them by replaying one request.
  They are now keyed by the source address too.
- A restored backup repeated epochs. New epochs now exceed a floor that a restore can raise.
