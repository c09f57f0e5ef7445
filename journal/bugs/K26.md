# An overloaded replica grants less than its capacity (K26)

Known from [the work on admission](../decisions/directory-admission.md), which measured 19% to 23% at 1.5 times the capacity with the kernel's default buffers.

**How it shows.** Two runs of `tools/measure_overload.py --open-loop --default-buffers --peak 900 --factor 1.5 --accounts 40000`
on three cores granted 58% and 54% of that nominal peak, which was not measured again. Every permit succeeded, and 2% of the resumes got no answer.

**No complete fix exists while refusals are sent.** A refusal costs 0.45 of a grant, so answering everyone leaves grants the share g with
g + 0.45 (1.5 - g) = 1, or 59%. The linked entry has the failed attempts: never refusing gave 54% with clients that retry, and reading a batch from each
socket delayed permits by up to 2.5 s. No further attempt was made.

A flood also delays a signed-in client's new TCP connection. Its first bytes tell it from a sign-in's, and accepting it is the cost that the limit bounds.

**Later.** Resumes are no longer refused for a socket's delay ([goodput.md](../decisions/goodput.md)), and `OverloadTest.ExcessLoadCostsNoGrants` passes.
The delay of TCP connections is still open: `ExpectedFailureFloodDelaysNoTcpConnection`.
