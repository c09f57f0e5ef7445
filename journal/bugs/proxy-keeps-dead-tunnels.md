# Behind a proxy, dead tunnels were kept for 45 s

**Found by** an outside tester, a model. The proxy's upstream connections lost their packets, and a call in a small pool ended.

**Cause.** The only quick test was `TCP_USER_TIMEOUT`, and the proxy acknowledges the data.

**Fix.** A tunnel is replaced once it has carried datagrams in six separate seconds without one in return. A timeout from the first unanswered datagram was rejected:
an acknowledgement gets no answer, so it would close idle tunnels, through which invites arrive.

**Cost.** A server that is silent for 5 s is dialled again. An idle peer sends too little for this test, and notices a dead tunnel only once its keepalives are repeated.

**Test.** `HttpProxyTest.TunnelIsReplacedOnlyAfterRepeatedDatagramsWithoutAnAnswer`.
