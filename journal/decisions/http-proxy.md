# Clients behind an HTTP CONNECT proxy

## Problem

Some offices pass neither UDP nor direct TCP, and have no public DNS. The peer already carries everything over TCP when UDP is blocked, so the proxy
belongs in the transport, below the protocol.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Library | About 150 lines on the existing sockets | libcurl's `CONNECT_ONLY` would link TLS libraries into a client that has none, and needs its own loop integration |
| UDP | None is sent | Trying it too would give direct calls where it works. But a user who names a proxy expects nothing to bypass it |
| Choice of TCP | The protocol's usual fallback | A flag in the protocol selector. The first sign-in took 19 to 63 ms through the proxy, so there was nothing to gain |
| Replicas' names | The proxy resolves them. The peer identifies a replica by IPv4 address, so each name gets one from 240.0.0.0/4 | Local resolution fails in exactly these networks |
| Data before the response | Queued | Sending it saves a round trip, but a proxy that refuses would read it as a second request |
| A write that waits in an unestablished tunnel | `outcome_unknown` | Counting it as unsent would allow `unavailable`, and be wrong if the tunnel opened after the deadline |

A refused tunnel drops datagrams for 1 s, since each retransmission would otherwise be a new CONNECT. Refused credentials pause all tunnels for 10 s.

A wrong guess: that refused credentials are status 407. tinyproxy 1.11.1 sends 407 only if there are none, and 401 for wrong ones. The mock in the unit test
could not have shown that.

## Measured

`tests/e2e/test_proxy.py`, 10 runs at a load of about 70 on 32 cores: tinyproxy with a password and `ConnectPort 443`, two of four supernodes on that port, and
a firewall that passes only the proxy's port and counted no other packet.

| | Least | Most |
|---|---|---|
| Password sign-in (8 KiB Argon2) | 19 ms | 63 ms |
| Dial to connected, outgoing | 87 ms | 490 ms |
| Dial to connected, incoming | 149 ms | 486 ms |

A call also survived a restart of the proxy in all 10.

Not done: NTLM and Kerberos, proxies that need TLS, and those that inspect the tunnel and demand TLS inside it. `status` and `probe` take no proxy.
