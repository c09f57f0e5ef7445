# Presence: groups that are polled, or pairwise push

## Problem

A supernode's 200 clients watch about 10,000 users, who are spread over the whole pool. Their
changes must arrive within 60 s in a storm, without taking the uplink that calls need.

## Options

- **Groups.** A record is replicated in a group of supernodes. Each supernode polls one member of
  each group.
- **Pairwise** (commit d80122f, with `pushes_pairwise = true`; removed in d7a060e). A record has one
  or two home supernodes, which push each change at once to each watching supernode. Subscriptions
  are kept alive every 10 s. The home is found by hash. Pushing from the user's own primary has the
  same fan-out and needs a location index as well, so this variant favors pairwise.

Simulated, one run each, at that commit: `cedarline simulate scenarios/sharp-storm.toml` with five
accounts for each online client, and `duration` 120 s at 20,000 clients and 70 s at 60,000. Traffic
is all of a supernode's control traffic; its maximum is over 10 s samples.

| Clients | Design | Lag p99 | Lag max | Violations | Mean kbit/s | Max kbit/s |
|---|---|---|---|---|---|---|
| 20,000 | Groups | 17.0 s | 26.0 s | 0 of 22,877 | 394 | 1,325 |
| 20,000 | Pairwise | 18.6 s | 39.5 s | 0 of 22,704 | 364 | 1,411 |
| 60,000 | Groups | 20.4 s | 31.1 s | 0 of 15,875 | 404 | 1,380 |
| 60,000 | Pairwise | 33.4 s | Not shown by the end | 13 of 15,839 | 485 | 1,426 |

The 13 violations were not traced to a cause.

Commit b3f2fd7 restores the switch on a later index. These are single runs of `patch-minute`, which has
`patch-morning`'s rate of restarts, with `--media-sample 0.002`:

| Clients | Design | Lag p99 | Lag max | Violations | Mean kbit/s | Max kbit/s | Failed calls |
|---|---|---|---|---|---|---|---|
| 20,000 | Groups | 12.0 s | 16.0 s | 0 | 148 | 380 | 0 of 180 |
| 20,000 | Pairwise | 12.7 s | 20.5 s | 0 | 136 | 359 | 0 of 180 |
| 1,000,000 | Groups | 19.2 s | 22.7 s | 0 of 2,154 | 170 | 773 | 0 of 9,160 |
| 1,000,000 | Pairwise | Not shown by the end | The same | 180 of 4,104 | 802 | 4,468 | 8 of 9,161 |

The first violations at a million date from the start of the measured period, so pairwise had not cleared
the warm-up's backlog. The uplink budget and the other tuning were those of the groups, which is unfair to
pairwise's lag but does not explain its traffic.

## Decision

Groups. Pairwise sends less with 100 supernodes, because it replicates little, but more with 300
and 4.7 times as much with 5,400. Its tail is longer at every size. An estimate for 40,000 supernodes: each has a subscription with
about 8,600 homes, whose keepalives alone (160 bytes in 10 s) take 1.1 Mbit/s; 512 groups take
65 kbit/s.

## Choices made on estimates

- **Leases travel in rosters.** Gossiping 40,000 renewals of 6 bytes in every group each 10 s costs
  190 kbit/s. Instead a group pings its own members, and polls carry a digest of its roster.
- **A lapse is a local verdict.** If it were gossiped, a member that returns from a partition would
  mark its whole group offline.
- **The group count follows the view and the majority**, not the directory's estimate. With local
  hysteresis alone, supernodes near a threshold would disagree indefinitely.
- **Detachments are unsigned.** A secret that the client gives its attachments could prove them, but
  a client that crashes before the secret arrives would stay online. Refutation by the client has no
  such failure.
