# A long contact list starves on an idle uplink

**Found by** a model, as a tester of 0.3. While 29% of 3,000 clients restarted six times, those with up to 3,000 contacts lagged by 73 to 87 s, with 100 Mbit/s everywhere.

**Cause.** Each subscriber got one batch in each pass, and the pacing stretched a pass to 2 s. So a subscriber got about four updates a second, whatever its list.
The pacing was wrong too: a rate of the backlog over 2 s falls with the backlog, so a burst of 5 MB took about 9 s. Members fed their pollers in the same way.

**Fix.** A turn sends all of the subscriber's queued users, and resumes at the front if the window of 48 batches interrupts it. It ends after 250 ms of the uplink, so that
a client that loads a long list again and again cannot hold a scarce one. The rate is the backlog over the time that remains until the oldest turn has waited 2 s.
A pass that has reached the last user now restarts at the first, and no longer takes two turns.

The longest lag fell from 87 and 73 s to 8.9 s on both seeds. The tester's proposal, `1 + pending / 16` batches in a turn, gave 21 and 24 s, and has no bound. The parts were not measured separately.

**Cost.** Updates wait less, so fewer coalesce, and a burst is sent at a higher rate, within the same 80% of the uplink.

**Tests.** `PresenceBacklogTest.LongListIsNotStarvedByManyShortOnes` failed before. `UplinkBudgetTest.BurstIsSentWithinTheDeadline` needs the new parameter.
