# A repeated formation put the epoch floor ahead of the clock

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** Each repetition of the formation after `recover` added 1,000,000 to the floor. A later `restore` then
granted lower epochs.

**Cause.** Every formation under an override appended a marker, and a marker that is not above the floor adds that fixed
step.

**Fix.** The command chooses one floor, above the previous one, and a log that has it gets no second marker. The fixed
step remains, because existing logs must replay alike. See also [K8](K8.md).

**Test.** `RepeatedFormationUnderOneOverrideAddsOneLossMarker` failed before the fix.

**Cost.** The commands may wait up to 5 s for the clock.
