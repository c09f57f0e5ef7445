# A real machine's network

The emulator gives each peer one working IPv4 address from its start. A real machine gets its link and its DNS
late, changes routes, loses large packets, lacks IPv4, or does not own its public address.
`tests/e2e/test_host_networks.py` builds each case from network namespaces, dnsmasq and tayga.

The figures are single runs over veth links, on a busy machine. "Probes only" is the program with connectivity
probes and the TCP fallback of background requests, but nothing of this entry.

| Case | 0.1 | Probes only | Now |
|---|---|---|---|
| Ring after the link comes up, 45 s after the start | 2.8 s | 0.99 s | 0.08 s |
| The same for a signed-in peer | 3.0 s | 1.2 s | 0.03 s |
| Ring after a silent DNS server starts to answer | exits | exits | 0.29 s |
| New default route during a direct call | the next call fails | 160 frames lost | 1 frame lost |
| Path MTU of 1,124 with no ICMP, 25 contacts shown online | not in 60 s | 4.9 s | 4.9 s |
| The same with 500 contacts, 12 of them online | | not in 65 s | 5.4 s (at MTU 928) |
| A write after every replica's address changes in DNS | | | 4.9 s |

## Route changes

The peer does not parse netlink messages. Any notice means "try now", which is harmless when nothing has changed.
A host whose containers come and go pays at most three keepalives and one lookup of each name a second.

A wildcard socket replies from the address that it was contacted at. That pinned a client to its old address,
which the new route drops, and the send does not fail. Three repairs were considered, and only the last was built:

- Clear the pins at each notice. During a call, the next frame that arrives by the old path pins it again.
- Pin only exchanges that the other end started. The other end starts half of all direct paths, and a
  supernode with two addresses would answer from the wrong one to any supernode that it had once dialled.
- Clear the pins, and refuse new ones to a former source of the route to the directory. Others know a peer only
  by its observed address, so that address is no longer its identity.

Dialled TCP connections are closed if their source differs from that of their route.

## Host names

`getaddrinfo` honours nsswitch, which c-ares does not, but it cannot be cancelled, and a lost query blocks it for
5 s. One resolver thread could therefore not meet 2 s. A timeout of 1 s would never succeed at a round trip of
1.2 s. So lookups overlap, each on a detached thread, which also keeps shutdown from waiting for DNS. While
nothing resolves, one name is asked for in each round, so about 20 threads wait for one silent server.

The directory client identified its replica list by the addresses. The first resolution would then have erased
the stored nearest replica at every start, so a named replica is identified by its name.

An unresolved replica has IP 0, and Linux delivers datagrams for 0.0.0.0 to the local machine. The transport drops them.

## Small MTUs

The guess was that the TCP fallback covered this, and the first test agreed: the presence of 25 contacts
passed an MTU of 1,124. That of 500 did not, nor that of 25 at 928. Keepalives pass, so a link never leaves UDP.

| Option | Verdict |
|---|---|
| Smaller datagrams for everyone | Moves the threshold, and costs every path |
| A padded probe in each handshake | 1.2 kB of a supernode's uplink for each attach, in a storm |
| Move the link to TCP after large losses | Congestion looks the same, and supernodes know each other by their UDP source |
| Send late retransmissions as two halves | Built. It needs no detection, and no state for each path. |

On such a path each large exchange costs two more retransmission timeouts. A flag on the link would save them,
but ordinary loss would in time set it on every long-lived link. Directory pages also try UDP first each time: a
list of 5,000 contacts loads in 9.1 s. Audio frames and call signals are smaller than a half.

`real-morning` with 4,000 clients, seeds 1 to 3, shows no cost. No call of 1,650 fails either way, and
`presence_lag_p99` is 18.5, 17.7 and 17.1 s with splitting, and 20.4, 20.7 and 22.5 s without. The difference is unexplained.

Two runs with a local MTU of 1,124 never showed all contacts, which looked like a fault of fragmentation. The
script was calling `list_contacts` in a loop. That alone made an eligible peer lose its attachments, at any MTU,
but not with `--supernode never`: the padded page requests used up the budget of its uplink scheduler. A peer
that does not serve is no longer paced.

## NAT64

A dual-stack socket would change the relay's hot path, and fail on kernels without IPv6. A second socket exists
only once a prefix is known, and takes the datagrams that IPv4 refuses for lack of a route. A machine with an IPv4
route never asks for `ipv4only.arpa`. Not covered: a prefix that is announced only by routers (RFC 8781), and an
IPv4 default route that leads nowhere.

## 1:1 NAT

`init` cannot know whether an address is local to another machine, and Debian resolves a host's own name to
127.0.1.1. It writes `0.0.0.0` for all but loopback addresses. The peer ports require client certificates, and
the health port stays on loopback. A wildcard socket costs a hash table update for each datagram, which was not measured.

## The tests

With nftables 1.0.6, `udp sport != 53 udp dport != 53` dropped DNS too, and looked like a failure of TCP through
NAT64. The kernel refuses payload rewriting in a user namespace; the NATs of the tests track connections.
