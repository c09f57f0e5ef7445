# One replica without a path to 11 witnesses refused its clients' sign-ins

**Fixed** (`PartialPartitionTest`). Found by an outside tester, a model, on real processes.

## Symptom

UDP was dropped between one of three replicas and 14 members. The third of the devices that had chosen that replica were refused for the whole 120 s.

## Cause

A replica refuses a takeover before its commit if the fence would be blocked, which spares the old session. It judged that from its own view alone, so the other replicas never got the fence.
The planner made the same mistake: if its replica was the one that was cut off, it ended every new roster after 4 s.

## Fix

A replica without a fence quorum proposes `query_quorum`. A replica that 21 members have answered *since* proposes `confirm_quorum`, which holds for 15 s. Neither changes stored state, and
no safety rule reads them. Without "since", a replica that has yet to notice a real loss would confirm, and the old session would end for nothing.

## Cost

Two log commands every 5 s for such a roster, and one for a blocked one. A takeover at that replica waits 1 to 3 s for another to run its fence. A new roster whose members do not answer ends
after 8 s, not 4 s.

Rejected: a client that changes its replica after such a refusal. It is simpler, but helps neither the planner, nor clients of 0.3, nor one that reaches only that replica.

Not covered: the replicas reach 21 members together, but none does alone.
