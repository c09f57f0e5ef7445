# Calls dropped when nearly all supernodes left at once (also K15)

**Found by** a model tester. With 2,000 clients on consumer links, 30% restarted within a second, with all or 90% of
the supernodes among them. Relayed calls were silent for over 10 s.

**Causes**, from timelines of roles and attachments in simulated runs:

1. A drain gave candidates no sign of a deficit. [K20's fix](K20.md) reports it as a mass failure.
2. In a mass failure, each qualified candidate promoted itself with probability 0.2, which assumes five for each
   supernode. Here 12 supernodes had about 40 candidates, of which the storm took 30% and half had slow uplinks. One seed
   had four supernodes after 10 s, and another no promotion for 6 s.
3. With that fixed, new supernodes served after 2 s but stayed idle. Only the directory knew them, and clients wait 3-6 s
   before they ask it, and 6 s more after any refusal.

**Fix.** The directory's sample counts the candidates (`candidate_count`, a new field). The probability is that at which
a third of them would replace the pool. It applies once in 15 s: a second draw promoted uplinks of 400 kbit/s that
nobody needed. The pool's size comes from the sample before the failure; with the current one, each promotion raised the
next one's probability, and 45 of 60 candidates replaced four supernodes.

A client without an attachment asks the directory at once, and every 2 s, while a connected call's requests for a
relay fail.

| `simulate`, seeds from 1 | Graceful, 100%: seeds with a drop | Abrupt, 90%: the same | Worst `audio_gap_p99` |
|---|---|---|---|
| Cause 1 fixed | 6 of 12 | 3 of 12 | Over 10 s |
| And 2 | 0 of 10 | 0 of 10 | 9.7 s |
| And 3 | 0 of 12 | 0 of 16 | 6.8 s |

The scenario is `scenarios/cases/graceful-pool-loss.toml`; the second column has `event.0.graceful=false` and
`event.0.supernode_fraction=0.9`. Clients that are not in a call still take up to 13 s to be callable.

**Tests.** `ElectionTest.FewCandidatesReplaceALostPoolWithin4Seconds` and
`PoolLossTest.ClientWhoseCallFindsNoRelayAsksTheDirectoryAtOnce`. Both failed without the fix.

**Cost.** If every candidate is usable, a lost pool is replaced up to three times over, and then shrinks. The directory
gets a request every 2 s from each end of such a call.
