# A paused virtual machine could ring a replaced session

Known from the journal, which a model wrote. A guest that is paused with its clock resumes with the rest of a 2 s
permit.

**Cause.** Permits expired only by `CLOCK_BOOTTIME`.

**Fix.** A permit is shortened by each forward step of the wall clock since its request. That covers a guest that is
given the time when it resumes. A backward step extends nothing.

No fix exists if all clocks stop. The guest's inputs up to its next datagram are then those of a run without a
pause, in which it must ring, and must accept `answer`. A round trip before each act only moves the pause to after
that round trip. The next renewal ends the ring, within 0.5 s and one round trip if the directory is reachable.

**Test.** `PausedMachineTest`; its last test is expected to fail.

**Cost.** A forward step of the wall clock by about 2 s ends a ring with `permit_expired`.

## Outcome

The argument above is right for the ring, and wrong for `answer`. A ring has no command before it, so for any design there is a last input before the ring,
and a pause after that input leaves the same run as no pause. That is a limit.

An `answer` is an input itself. A permit that is requested after it was decided after it, so a pause can only follow the decision, and the
answer then truly preceded the takeover. [`answer` now needs such a permit](../decisions/answer-permits.md). `ReplacedSessionCannotAnswerAfterAllItsClocksStopped` was the expected failure.
