# A supernode's standing comes from evidence

**Problem.** The directory listed whoever claimed the role, at whatever address its report came from. In
`scenarios/cases/broken-release.toml`, half of the eligible peers answer keepalives and forward nothing. Clients left them, but they kept their
seats in the presence index, and their empty slots counted as capacity. On seed 7302, 29 displays were wrong for up to 90 s, and 1.8% of calls failed.

## Options

| Option | Verdict |
|---|---|
| Clients report the supernodes that fail their forwarding checks | Rejected, by reasoning. Accounts are free and a client chooses whom to accuse, so one host could evict anyone |
| A supernode tests itself | Rejected. A broken release cannot be trusted to, and it cannot see its own firewall |
| Each supernode tests every member of its view | Rejected. It needs no directory, but a view in a pool of 40,000 gets dozens of new addresses a second |
| The directory signs a certificate for each address, and gossip carries it | Rejected. 24 signatures exceed a datagram, and at that pool size nearly every address is unknown, so fetching them on demand saves nothing |
| The directory picks auditors at random, and counts their votes | Kept |

## The rules, and why

- **The directory picks the target.** A keyed hash of the auditor's /24 and the 4 s period selects four supernodes, and the first that needs an audit is
  ordered, with a token. More accounts or more reports from one /24 so bring no more choices. Orders kept in the pool's state were rejected: a restarted replica
  would order other audits than the rest, and ignore their results.
- **A supernode that advertises another /24 than its source's audits nobody.** A private source may choose its listed address freely, and at first had a vote for each.
- **Only established supernodes vote on an established one**, and its own /24 has a vote too. At first neither held, so two new accounts could evict all of an operator's supernodes in one rack.
- **A round lasts at least 5 s.** A false vote needs no measurement, and would otherwise always arrive first.
- **A verdict is reached at the supernode's own report**, and a gap of 7 s in its reports discards the votes. An auditor needs 9 s to call a target silent.
  A restart therefore evicts nobody.
- **Silence does not count against a supernode with a client.** Congestion must never cost clients their supernode. The threshold was 8 at first, and a partition evicted healthy supernodes
  below it: `StandingTest.PartitionEvictsNoSupernodeThatHasClients` was an expected failure. The count is the supernode's own claim, so the threshold stopped no liar. The cost: one that only a few clients reach is left to the complaints.
- **Silence counts only from an auditor with clients.** A cut path looks the same from both ends. A tester (a model) added two supernodes
  that reached only the directory to a network with one healthy supernode. They evicted it within 45 s, and every call failed while `status` exited with 0. Of four healthy supernodes
  that could not reach each other for 50 s, three were evicted. Counting auditors that had passed their own audit was rejected, because supernodes in one private network pass
  each other's. The cost: a pool without clients evicts nobody on silence. A partition can still evict one that has no client.
- **Having no free slots excuses complaints only for a supernode with clients.** An isolated supernode also reports none, and so counted as reachable again.
- **Complaints cannot evict.** Only clients can see that a listed address is in the operator's private network, because other supernodes may share it.
  Their word is cheap, so its effect is mild, and one client of the supernode outweighs all accounts of one host.
- **Age is observed uptime**, which cannot exceed the account's age and cannot be claimed. It is a preference. It is dropped when the established supernodes have free slots
  for under 1% of the sessions, since a storm would then be aimed at a few.
- **Gossip is checked through role reports.** These are padded to the size of their replies, so the 16 queries cost no byte.

## Results

`cedarline simulate scenarios/cases/broken-release.toml --seed N`; the first row is version 0.2.

| Seed | Failed calls | Longest presence lag | Promises kept |
|---|---|---|---|
| 7302, before | 1.8% | 90.2 s | 6 of 7 |
| 7302 | 0 | 38.2 s | 7 |
| 44 | 0 | 34.3 s | 7 |
| 101 to 105 | 0 | 33.8 to 40.9 s | 7 |

Other storms of 20,000 clients kept their verdicts, in one run each. A loss of the whole pool failed 2.1% of calls (0.2: 2.2%), and a restart of 90% of the peers 19.5% (19.6%).
`real-morning` misses its limit for audio gaps in both versions, with 2.9 s (3.2 s).

**Wrong guess.** An eviction was remembered only as long as the address was queried, and only addresses in the view were. The evicted supernode so returned to the
gossip each minute, which `EvictedSupernodeThatKeepsServingGetsNoReferrals` caught.

A restarted replica at first answered listing queries before the pool had reported again. Every supernode would then have distrusted its introducers.

**Cost.** By calculation: about five audits of each supernode in two minutes, each with a handshake, and 42 more bytes in each role report, together under 1 kbit/s.
Control traffic was not measured again. The preference for established supernodes has run only in unit tests, because no scenario lasts an hour before its storm.

**Not done.** The presence index does not ask for listings, so an evicted supernode that ignores its eviction stays a member. Observed uptime is not stored.
