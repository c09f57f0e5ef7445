# Sockets, timers and threads of the real runtime

**Problem.** One transport must serve a busy replica, a desktop client, and a swarm process with
10,000 peers. Asio has no `recvmmsg`, `sendmmsg`, `IP_PKTINFO` or receive timestamps, and its timers
sleep on `CLOCK_MONOTONIC`, which stops during a suspend while a ring permit expires.

**Choice.** The loop is a level-triggered epoll set; Asio provides signals and thread pools. The
socket calls are direct, and all timers of a loop share one `timerfd` on `CLOCK_BOOTTIME`. Receive buffers belong to the thread, not the
socket.

**Measured** on one thread of a shared 32-core AMD EPYC VM at load 23, so only roughly:

- 10,000 UDP-only transports take 680 bytes of heap each. A 64-datagram receive batch for each would
  take about 85 KB (computed).
- Two transports on one loop echo 100-byte datagrams over loopback. CPU per datagram received and
  sent, in three alternating runs of 1 s:

| In flight | One `sendmsg` each | `sendmmsg` |
|---|---|---|
| 1 | 8.24, 7.14, 7.63 µs | 8.36, 7.44, 7.39 µs |
| 64 | 5.10, 5.15, 5.53 µs | 4.84, 5.16, 5.24 µs |

**A wrong guess.** Batching the sends was expected to matter, and gains 0 to 5%. What a batch really
saves is the wake-up, about 2.5 µs: `epoll_wait`, a `recvmmsg` that ends on an empty queue, and the
`epoll_ctl` with which Asio re-arms each wait. The first loop was Asio's, and that call was
[under 2% of the CPU time](../results/peer-benchmark.md). It was replaced for the swarm, whose hundreds of
workers also paid a timerfd expiry, a `read` and a `timerfd_settime` on every tick. A busy worker now
makes one `nanosleep` and one `epoll_wait` ([swarm-cost.md](../results/swarm-cost.md)).

**Decided without measurement.**

- Children start with `vfork`. `posix_spawn` cannot set the parent-death signal that keeps an etcd
  member from outliving its replica, and `fork` would copy the page tables of a 16 GiB replica.
- The library runs the application's handlers on a second thread. On the network thread, a blocking
  call from a handler would deadlock, and an unread output pipe would stop the calls that the peer
  relays.
- Sound goes through ALSA rather than PortAudio. The product is for Linux only, and ALSA's `file` and
  `null` devices let tests run the device code with no sound card.

**No free port.** A failed bind to port 0 was repeated 100 times, a limit meant for ports that are free on
UDP and taken on TCP. With all 19,000 ports of a namespace's range in use, `cedarline peer` failed after
1.98 s. It now fails after 0.08 s, and names the range.
