# The directory's CPU time after certificates

**Problem.** No benchmark had run since 234cfce. It alternated with 02734326 on a quiet 32-core AMD EPYC, with loads of 3 s. Figures are µs per operation.

| Path | Kamailio | 234cfce | 02734326 |
|---|---|---|---|
| `resume` | 41.3, 38.5 | 17.1, 16.1, 16.7 | 22.3, 18.4, 18.8 |
| `password_sign_in` | 765, 709 | 145, 147, 129 | 162, 149, 137 |
| Direct call, one run | 207, 184 | 125, with 6.2 datagrams | 237, with 9.3 |
| Relayed call, one run | | 313, with 17.6 | 471, with 21.5 |

The calls had regressed by the permit of the answer, which went to all three replicas. [The final runs](../../docs/performance.md#results) had a noisy host. In them, a direct
call still took 184 µs at best against 130, at 13,000 calls a second against 20,000. The directory had 84 of those µs, against 47.

## Where the time goes

These profiles are from a busy machine. At 40,000 resumes a second, a resume took 30 µs: 4.9 in the front end's system calls, 4.4 in libsodium, 4.3 in its own code and libc,
3.4 to apply it three times, and 13 in the log (etcd, gRPC and the peer forwarder), whose cost is mostly per entry. Of a password sign-in, libsodium had 36% and RocksDB about 20%,
half of it in searches of the memtable: Debian's build has assertions, and a search took about 4 µs.

## Attempts

| Path | Change | Its own gain | Cost elsewhere |
|---|---|---|---|
| Resume | Prefetch a batch's rows, overlap the stores of known sources, reserve vectors, and skip admission's cache while nothing can refuse | About 1.5 µs by the profile; **not visible** in runs | None known |
| Both | `batch_interval_ms = 45` (rejected) | See below | 15 ms more for every ring and sign-in, on average |
| Password | A key exchange counts as five requests, so ticks are 30 ms apart from about 3,100 sign-ins a second for each thread | etcd's median fell from 22 to 15 µs against 234cfce in the same noisy runs | Up to 30 ms more for such a sign-in |
| Password | A Bloom filter on the memtable | Two of six searches by the profile; not timed alone | 2% of a memtable |
| Password | OpenSSL's X25519 (not built) | 52 against 60 µs in a microbenchmark | A second library for one primitive |
| Resume | OpenSSL's ChaCha20-Poly1305 (not built) | None: 1.6 against 0.6-1.3 µs | |

Alternating on two shared cores of a busy machine, at rates too low for the longer ticks of the third row:

| Version | 30,000 resumes a second, two runs | 3,000 password sign-ins, one run |
|---|---|---|
| Before these changes | 37.5, 38.1 | 366 |
| After, with the other work of that day | 37.5, 37.2 | 387 |
| After, with ticks of 45 ms | 40.6 (the generator fell behind), 30.9 | 304 |

Checking the rosters before the session row would save three cache misses of a resume, but that check is linear in the rosters, so it was taken back before a commit.

## Distance left

The benchmark that the manual reported after these changes alternated 9480b31a with 234cfce.

A resume is at 2.2 times its roofline of 11 µs, and a password sign-in at 2.8 times 61. Both targets are missed. What stands in the way:

- The log costs about 0.4 core at 15 ms ticks, whatever the load. That is most of a ringing call. Permits from a leader lease would avoid it, and need a new safety model.
  No change aimed at the directory's share of a call was built.
- A resume that kept its certificate would save an estimated 1.5 µs. The client would have to prove that its stored one is of the current key.
- X25519 alone takes half of the 90 µs that eight times Kamailio allows.
