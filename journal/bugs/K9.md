# A distant call failed while the callee rang

A model, as a tester, reproduced this bug from the journal. [That entry](failed-call-rings-callee.md) has its cause,
fix and tests.
