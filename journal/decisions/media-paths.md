# Media paths: the receiver chooses, and each end owns one relay

## Problem

A call must survive the loss of one relay with a gap under 500 ms, and the loss of both. Loss can be in one
direction, and either end can be muted.

## Design

Acknowledging audio, so that the sender could choose, would cost a muted receiver many packets a second.
So the receiver requests a path. Having one end manage both relays would stall when that end is the one
without supernodes. So each manages one, and after a double failure both search at once. Neither
alternative was built.

With 60% symmetric NATs and half of the supernodes killed in 60 s (`simulate`, 4,000 clients, all media
sampled), 54 calls were hit. The longest gap was 0.413 s and none was dropped. With the same kills in 20 s,
the longest gaps of three versions were 1.68 s, 1.19 s and 0.72 s. In the first, the standby did not
deliver either. One call decides each figure, so they show no trend.

## TCP needs both relays all the time

Wrong guess: that TCP could be treated like UDP. The history of a call showed a gap of 260-380 ms about
every 2 s in each direction. That is one lost segment blocking the connection, and each gap started a
failover. Audio now goes through both relays whenever an end uses TCP.

| In the 20 s storm above | Gaps of 200 ms or more | Mean media uplink per supernode |
|---|---|---|
| One relay at a time | 1,314 | 910 kbit/s |
| Both relays for TCP | 432 | 960 kbit/s |

The second run also gives up on a silent standby after 180 ms instead of 250 ms; the two changes were not
measured apart.

## Forwarding cost

The relay does one hash lookup, compares the source with the bound endpoint, and copies the packet. It
computes SipHash only when an end binds. A loop over one reservation with 100-byte frames and a transport
that discards took 22.7, 18.4 and 17.7 ns per packet (AMD EPYC, GCC 12, warm caches, no kernel).

## The emulator's NATs against the kernel's

`tests/e2e/test_nat.py` places a call for each ordered pair of NAT classes, between `cedarline peer`
processes behind nftables routers in private network namespaces, and again in `simulate`. Both must
give these media paths:

| | Public | Cone | Symmetric | UDP blocked |
|---|---|---|---|---|
| Public | direct | direct | direct | relayed |
| Cone (`masquerade`) | direct | direct | relayed | relayed |
| Symmetric (`masquerade fully-random`) | direct | relayed | relayed | relayed |
| UDP blocked | relayed | relayed | relayed | relayed |

The routers drop unsolicited packets to their own address. Between two Linux routers that accept them,
the hole punch fails and the call is relayed. The emulator has no such class.
