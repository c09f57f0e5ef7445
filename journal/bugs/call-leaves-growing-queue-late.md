# A call took over 2 s to leave a relay whose queue grew

**Found by** a model, as a reviewer, which [swept the start of the audio](../decisions/answer-permits.md).

**Cause.** A path's delay is the minimum of two windows of 400 ms, so the search starts 0.4 to 0.8 s after the queue has reached 250 ms, depending on the windows' phase.
The search then measured the other paths for a further 400 ms, although the one in use was already 500 ms worse.

**Fix.** A comparison ends after 100 ms of measurement if another path is not degraded, and is 300 ms better. Shorter windows were rejected, because they would take more stalls of TCP for queues.

**Cost.** Such a choice rests on five frames, so it can miss the new path's loss until the next comparison.

**Test.** `GrowingQueuePhaseTest.LeavesTheRelayInTimeWheneverTheAudioStarts` was the expected failure, and now covers a whole window.
