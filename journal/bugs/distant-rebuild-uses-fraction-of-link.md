# With BBR and jumbo frames, a distant rebuild got 5% of the link

**Found by** an outside tester, a model. At a round trip of 940 ms and an MTU of 9,000, a wiped replica downloaded 0.09 MiB/s, where one TCP stream carried 1.8.

**Cause.** Inferred from the code, and from the effect of the fix. A chunk doubled only if it took under 200 ms beyond the round trip. A sender that has had only small chunks paces each over a large part of a round trip, so it never got a larger one.

**Fix.** A chunk may take 1.25 further round trips and still double, and shrinks only above 2. Such a chunk would outlast a status poll's timeout, so a download now has its own connection. Its handshakes measure the round trip, and extend the timeout of a chunk.
My first version took the round trip from the smallest chunk. By calculation, that lets chunks grow until they time out on a near link of under 175 kbit/s.

The tester's script then gave 1.48 MiB/s beside a stream's 1.80, in one run. Other round trips were not measured again.

**Cost.** A download starts three round trips later, or 3 s later if its source has just died. On a distant link that it fills, other traffic can queue for up to two round trips instead of 400 ms.

**Test.** `DownloadTest.ChunksGrowIfTheSenderPacesEachOverARoundTrip`, which failed before. The separate connection has no test of its own.
