# An outside test of the SIP gateway, the C interface and the proxy

A tester (a model) used real processes on loopback addresses. Each find is fixed, and has a test that failed before.

| Find | Fix |
|---|---|
| **Audio reaches the wrong user** (4 of 4 runs). The gateway is killed during a call and restarted. The phone got no BYE and still sends. The next call from the same IP address gets the same port, and the gateway latches onto the old stream: for the whole call behind a NAT, and else until the right phone's first packet | [Below](#ports-with-an-old-stream) |
| A trunk's `sip_user` is converted to lower case, also in the answer to the trunk's challenge, so every call to it fails | Names are sent as written and compared without regard to case. A line's `number` and `realm` had the same mistake |
| `examples/place_call.py` keeps the CR of a piped password, and truncates its output file before a refused call | It removes CR and a byte-order mark, opens the output once the call is connected, and refuses an output that is the input |
| A mistyped option before a proxy's URL, or a bare URL, prints its password on stderr. So does an unquoted `sip_password` that overflows 64 bits | [Below](#secrets-in-errors) |

## Ports with an old stream

The same happens without a kill, if a BYE is lost and the rotation of ports wraps around.

| Option | Verdict |
|---|---|
| A random first port | The first attempt. It only makes the collision rare |
| Keep the port, and never latch onto a source that sent before our SDP | Two phones behind one NAT often have the same local port, and the NAT preserves it for the first. The old stream then comes from exactly the address in the new SDP, which cannot be told from one phone that reuses its port |
| Bind at the call, and delay the SDP while the port is observed | Adds 0.5 s to every ring of a phone |
| Bind spare ports in advance, and skip one to which anybody sends | Any host could deny all calls with 500 packets a second |
| **The same, but skip only if the call's own host sends** | Chosen. It costs 256 descriptors, one `poll` every 100 ms and 0.5 s at the start |

Observation cannot see a muted phone that sends nothing, so the position of the rotation is stored too. What remains: such a phone's port is reused
after a whole rotation (2,000 calls by default), by a call from the same IP address, and it then sends before the right phone does.

## Secrets in errors

| Source | Printed | Now |
|---|---|---|
| CLI11's list of unexpected arguments, in every program | A URL, or the value after a guessed option such as `--password` | The first option's name, or the argument's position |
| Any option that refuses its value and was given the URL (`--listen URL`, `--supernode --proxy=URL`) | The URL | The credentials of each argument are masked in the final message |
| The TOML parser, for every file, key files included | A whole number, or up to five characters of an unquoted or badly escaped value | What was expected, without what was read |
| An address such as a trunk's `sip:user:password@host` | All of it | An address with `@` is refused without a quotation |

The JSON interface, the console, the C options and `import` were read too, and quote no secret.
