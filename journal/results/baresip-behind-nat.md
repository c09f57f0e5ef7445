# An unchanged baresip behind a NAT

`python3 tests/e2e/test_sip_nat.py DIRECTORY` puts Debian's baresip 1.0.0 behind nftables `masquerade fully-random`, with the kernel's default timeouts. The gateway has its defaults.
The phone sends 400 Hz and the Cedarline user 900 Hz. A step passes once each end has played the other's tone in 40 of 50 successive frames. The machine had 32 cores and a load of about 150.

| Step | Both tones are heard at |
|---|---|
| The phone is called after 600 idle seconds | 608 s |
| It holds for 180 s | 792 s |
| The other end holds for 180 s | 976 s |
| The NAT loses every mapping in the call | 980 s |
| The phone hangs up, and is called again | 984 s |
| It is killed in that call, starts on another SIP port, and is called | 997 s |

A second run, after the registrations were stored, passed in 1,006 s. The last two steps first failed in short runs, and [were fixed](../bugs/nat-phone-uncallable-after-call.md). CI runs the same steps with 32 idle seconds and holds of 1 s.

baresip's recording modules stop at a re-INVITE, so it plays through ALSA into a pipe. In mono at 8 kHz the pipe's page held 256 ms, and the bursts starved its buffer; in stereo at 48 kHz a page is one frame.

**Not covered.** If the NAT loses the mapping of an idle phone, as in a router's reboot, nothing reaches the phone until its next REGISTER, within 120 s.
