# `recover` and the resize commands waited for DNS at every query

**Found by.** A model, from reading the code, and then reproduced on real processes.

**Symptom.** DNS did not answer for the name of a lost replica, with a resolver timeout of 30 s. `recover` took about 90 s, and
did not mention DNS.

**Cause.** Each poll of the replicas resolved every name again, and waited for all.

**Fix.** These commands resolve the names once, in parallel. They wait 6 s from the first known address, and report each name
that is still missing. Until an address is known, the resolver's own timeout applies, so a DNS that is slow for all names
blocks no recovery. The 2 s of a status query would be too short: one lost DNS query takes 5 s, and `recover` would then take
a running replica for a stopped one.

**Test.** `test_host_network[commands_with_one_silent_name]` failed before the fix.

**Cost.** A replica whose name takes over 6 s longer than the first counts as unreachable, with a message.
