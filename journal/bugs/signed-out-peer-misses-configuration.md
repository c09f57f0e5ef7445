# A running peer without a session never got a new configuration

**Found by** a model, as a tester. A client signed out and kept running while all replicas moved. Once its cached
supernodes had stopped, it could not sign in.

**Cause.** Serials arrive only in answers, and a peer without a session sent nothing.

**Fix.** A peer that is signed out, replaced or new polls every 20 to 40 s. It asks one replica, and the next every
2 s until one confirms its configuration, nine times at most. From the second attempt it also asks a cached
supernode. A peer that is signing in does not poll: its requests and probes carry serials, and clients that wait for a
slot in a storm must stay silent.

**Tests.** `NetworkUpdateTest.PeersWithoutASessionFollowAMove` and
`SignedOutPeerThatWasOffDuringAMoveLearnsFromASupernode`. `PeerWithoutASessionSendsAtMostThreeDatagramsAMinute` bounds
the cost.

**Cost.** The request is padded to the largest answer, so such a peer sends about 300 bit/s, and a million of them send
the directory 33,000 datagrams a second. The answer needs no public-key work. Nothing changes on the wire.

**Run.** The first two tests failed without the fix. The tester's script holds.
