# status took 11 s when DNS was silent

**Found by.** A model, as a tester.

**Symptom.** No replica was asked before every lookup had ended.

**Cause.** The lookups preceded the timeout, and had none.

**Fix.** They, and the NAT64 lookup, run inside the query's second. A name without an answer is reported as that
replica's error.

`recover` and the resize commands were [fixed later](commands-wait-for-dns.md).

**Test.** `test_host_network[status_with_silent_dns]` fails at ff51f76. The tester's script passes.

**Cost.** A replica whose lookup takes over 1 s is reported with an error.
