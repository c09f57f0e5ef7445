# Recurring delay spikes cut speech

**Found by** a model: with packets held for 180 ms every 3 s, 120 ms of speech were cut each time.

**Cause.** Only a frame that arrived after its turn raised the jitter buffer's target. An empty buffer keeps the turn, so no frame of a spike was late, and the
delay that the wait had added was cut within 2 s.

**Fix.** If the frame that playout waited for arrives, the wait is added to the target, up to 400 ms. Every 15 s the target loses half of the depth that went unused.
The same rule covers the change to packets of six frames.

**Test.** `JitterBuffer.GrowsToCoverRecurringDelaySpikes`: spikes of 100 to 300 ms, every 0.8 to 10 s, lose no frame.

**Cost.** One spike raises the delay for up to a minute. Spikes more than 15 s apart, or longer than 400 ms, still cut some speech.
