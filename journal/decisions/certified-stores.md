# Stores that the log certifies

**Problem.** A store forgot every comparison of digests when it was closed. After an open it waited 1 s for another store, and then served
anyway. Five bugs followed: [K7](../bugs/K7.md), [a wrong store replaced an outdated one](../bugs/outdated-store-replaced-uncompared.md),
[a copy forgot its source's dispute](../bugs/unopened-store-counts-as-removed.md), [two differing stores needed an operator](../bugs/differing-store-spreads-by-checkpoint.md),
and an outvoted store that was reopened could evade its verdict.

## The rule

A *certificate* is a set of reports in the log with one digest for one request: votes of a majority, or reports of all replicas. Each commit
holds the newest certificate, the open requests, the replicas that differ, whether the store is a copy, and the *expected digest*: the
certified one plus the changes of the later entries.

1. A store opens only if its digest is the expected one. That covers serving, downloads, backups and `restore` in one place.
2. A store never commits the report that certifies another digest. So it agrees with each certificate up to its revision.
3. A copy abstains until a certificate covers the revision that was copied.
4. While another store differs and no certificate decides, a store neither serves nor is copied.

## Options

| Option | Finding |
|---|---|
| Wait for a second live store | One lost store beside one stopped replica would be an outage |
| A certificate entry, kept in the log, in each seed and in each backup | The first design. By rule 2 a store carries what it needs, so seeds and backups need no change. It also costs one more commit for each comparison |
| A copy never votes before a certificate | Two lost stores would never be certified again, and the log would grow to its limit |
| A copy votes if the other replicas have only copies | This was the old rule. spin refuted it: one of those copies can already be covered by a certificate that it has not applied, and is then outvoted although it is sound |
| Equal reports of all replicas are a certificate | Chosen. It is a function of the log alone. If a replica stays absent, copies vote once the log is trimmed past the certificate, at 2 GiB or 200,000 entries |
| The majority from each replica's view | A replay after a resize would decide old requests differently. The request names the replica count now |
| Serve at once after the open | A store that diverged just before a restart would answer for one more round. It waits if a majority can vote, which needs no timeout |
| Archive every replaced store | Each return from a long absence would leave a whole store behind. A store is archived if it is uncertified, or may be intact while neither a later certificate nor a voting majority covers its source |
| Drop the longer retention for an absent replica | A wrong guess: `test_unconfirmed_store_is_not_backed_up_and_keeps_its_log` failed, because the absent store was older than the certificate. It stays |

`models/certificates.pml` checks the rules for three stores and two requests. Seven weakened variants fail.

## What it detects

Rule 1 finds a change that no log entry made. It cannot find a wrongly applied entry, whose change is part of the sum; only a comparison does. The
tests' `erase_account` has both forms, and `--as-entry` is the second. Contents that differ from their own commit record are found by the scan after the open, as before.

**Open.** A wrongly applied entry is answered from until the next comparison, which is 5 s away while two stores run. If every other store is lost first,
nothing contradicts it. Closing that takes a second application of each entry before its answer, or a retained checkpoint at each certificate; neither was built.
If two stores differ in that way and the third is lost, both stop until an operator chooses. The choice is the removal of one store and a restart, so
a disk that loses the sound store at a restart makes the same choice.

## Cost

- Each commit record grows by about 30 bytes, and by about 20 for each open request and 13 for each report on it, up to 16 requests.
- A running store now stops serving while it is disputed. Before, both sides went on answering. With five replicas, two stopped and one divergent, the other two stop too.
- With one replica stopped and one store downloaded, no certificate arises, so the log grows to the limits above and `backup` needs `--allow-unconfirmed`.
- A last store that fails rule 1 is refused, like one with a wrong checksum. The operator uses `recover` with an older store, or `restore`.
- The commit record has format version 4, which 0.2 does not read. Older records open, and their digest is trusted until the first comparison.

## A retained checkpoint, tried

The open case needs a wrongly applied entry and the loss of every other store that could follow the log, so a majority of the replicas is faulty or outdated.

**What no design detects.** Let the machine's fault repeat, as a stuck bit or a bad build does. Every second application there gives the same wrong result, and no other machine has the state before the entry.
Its disk and messages are then those of a sound last store, which must serve, or one lost store beside one stopped replica would be an outage. For the same reason, nothing but an operator can choose between two stores that differ.

**A fault that does not repeat** can be found by replaying the log on a checkpoint of the last certificate. The commit "Try a checkpoint at each digest request" keeps such checkpoints. One replica on a disk, with 50,000 accounts,
2,000 sign-ins, 100 writes and 200 permits a second for 20 s, three times each, alternately, on four cores of a loaded machine:

| | Written by the replica's process | Sign-in at p90 | Table files at the end |
|---|---|---|---|
| Without | 9.0 to 9.1 MB | 28 to 34 ms | 3 |
| With | 43.0 to 43.1 MB | 37 to 38 ms | 6 to 8 |

Each checkpoint flushes the store on the thread that applies the log, every 5 s, and every 250 ms while clients wait for a comparison. The commit was reverted for those 4.7 times the writes, which every directory would pay for a case beyond
the promise. The replay itself was not built. It would also take a store back behind the position that it has reported, on which trimming and formations rely. The case stays open.
