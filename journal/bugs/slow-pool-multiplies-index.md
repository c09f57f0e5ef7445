# A slow pool multiplies the index's datagrams

**Found** by a tester model, as a core that stayed saturated after a pause of the pool: the index's messages rose from 900 to 8,500 a second. Part of that was the pool's growth, which has its own budget now.

**Traced** with 100 real indexes and 600 clients on a test network, by delaying only the datagrams between supernodes for 60 s.

| Datagrams a second, 30 to 60 s into the delay | Before | Confirmations and probers | And measured timeouts |
|---|---|---|---|
| No delay | 1,456 | 1,456 | 1,456 |
| A round trip of 1.2 s | 1,687 | 1,685 | 1,688 |
| 3.2 s | 11,109 | 12,150 | **1,768** |
| Each receiver is 0 to 3 s late | 8,828 | 7,538 | **1,857** |
| 6 s | 10,852 | 11,843 | **3,271** |

**Cause.** A request times out after 3 s on a short path, and a response that comes later gives no sample of the round trip. So above 3 s no timeout ever grew. Each ping was sent and answered up to seven times, and still failed.
Members removed each other, and pollers probed 16 members of every group without end.

**Fix.** A ping that times out is followed by one with the longest timeout of 10 s, at most once a second. Its answer raises the supernode's typical round trip, below whose timeout no request now falls. A dead member gives no sample, so a mass failure is noticed as soon as before.

**Wrong guesses.**

- I first suspected the probers, whose pings asked further probers, and the removal of members whose heartbeats still arrived. Both are fixed, but by themselves they gained nothing (the middle column).
- "Back off a poller's searches for a member with less delay" saved nothing once the timeouts grew: 501 against 505 pings a second. It was reverted.

**Cost.** One ping a second while pings time out. After one slow answer, all of a supernode's requests have a longer timeout until a few fast ones have followed.

**What remains.**

- The first 10 s of such a delay still take 7 to 11 times the normal datagrams, because each link repeats its first late request at its old interval.
- A round trip above 10 s fails every request.
- When clients see the delay too, they move, and their records must travel. A simulation with 4,000 clients, whose supernodes were delayed by 0.3 to 1.5 s each way, had 5,500 datagrams of the index a second, against 8,700 before and 840 without the delay.
- A new member loads its group's records at two or three to a datagram, each with a request. A ticket alone has 359 bytes.

In `consumer-flash` with 20,000 clients, the index sent 18% of the datagrams at the peak, and over a quarter of those were lookups. It paces itself at 600 kbit/s or more while it has a backlog, so that rate is no sign of a loop.

**Tests.** `SlowPoolTest`, which counted 5.9 and 3.4 times the normal datagrams before.

## The traffic after a long outage

After 700 s without the directory and with sessions of 10 minutes, supernodes had sent 870 to 1,300 kbit/s. That was mostly the harness: its probes keep dialling users who cannot sign in.
With 4,000 clients the mean was 524 kbit/s, and 264 with `--probe-sample 0`. The pool also shrinks to 10, since a peer without a session cannot serve.
The peak at the end is the return of those users: their records, subscriptions and new members.
