# A long contact list never loaded through a tunnel

Found by a model, as a tester. With 2,000 contacts or more and the replicas blocked, presence stayed wrong for good.

**Cause.** A tunnel forwards 7 pages a second, the reader kept 48 outstanding, and one lost page discarded all others.

**Fix.** `ListReader` paces tunnelled pages to 80% of the tunnel's rate. A read continues with the pages of an
unfinished one while the version is unchanged. A background read yields to commands after 1 s.

**Test.** `LongListTest.LoadsThroughATunnelWithoutBlockingCommands`.

**Cost.** Through a tunnel, 5,000 contacts take about 50 s. `list_contacts` cannot read over about 750 within its
deadline there, and answers from the cache.
