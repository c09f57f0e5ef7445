# One broken path between two supernodes showed their clients as offline

Found by a model, as a tester. With the packets between two of six supernodes dropped, users of one showed users of
the other as `offline` for 79 of 120 s.

**Cause.** A member removed another from its view when its own ping failed, and then hid that server's records.

**Fix.** When a ping within the own group is unanswered for a quarter of its timeout, the member asks three random
members to ping too. A lease that one of these witnesses confirms stays in the view, or enters it, and is not selected as a partner.
The witnesses run beside the direct ping, so a crash is noticed as early as before and `lag_bound.hpp` is unchanged.
Only a witness that was asked counts; otherwise one member could keep a dead server's clients online.

Rejected: keeping a lease while a partner's roster lists it, since two members would then keep a dead lease alive for each
other; and a witness's last contact as evidence, which adds up to 4 s to every removal.

A pool that splits into parts without any path between them, or a cut pool of two, has no witness. Each part then
shows the other's clients as offline, as in any partition.

**Test.** `CutPathTest`. The tester's script prints `holds`: nobody was shown offline in 120 s.

**Cost.** Three small messages for each ping that is overdue. Two new request fields, which an older supernode counts as malformed.
