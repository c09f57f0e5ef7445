# `up` failed while `CEDARLINE_PROXY` was set

**Found by** an outside tester, a model. `up` exited with 2.

**Cause.** Its supernodes inherited the variable, and a supernode cannot use a proxy.

**Fix.** `up` empties it for its nodes, which use only loopback addresses.

**Test.** `test_up_ignores_the_proxy_of_the_environment`, which failed before.
