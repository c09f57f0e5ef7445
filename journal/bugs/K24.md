# A peer handled no input while it waited for its disk

A model, as a tester, reproduced this bug from the manual. [That entry](disk-wait-stops-call-audio.md) has its cause,
fix and tests.
