# An outside test of the SIP gateway, the C interface and the proxy

A tester (a model) used real processes on loopback addresses. No find has a test yet.

| Find | State |
|---|---|
| **Audio reaches the wrong user** (4 of 4 runs). The gateway is killed during a call and restarted. The phone got no BYE and still sends. The next call from the same IP address gets the same port, and the gateway latches onto the old stream: for the whole call behind a NAT, and else until the right phone's first packet | Narrowed, not fixed: the first port is now random, which was not tested. To close it, never latch onto a source that sent to the port before our SDP did |
| A trunk's `sip_user` is converted to lower case, also in the answer to the trunk's challenge, so every call to it fails | Open. The answer needs the original spelling |
| `examples/place_call.py` keeps the CR of a piped password, and truncates its output file before a refused call | Open |
| A mistyped option before a proxy's URL, or a bare URL, prints its password on stderr. So does an unquoted `sip_password` that overflows 64 bits | Open |
