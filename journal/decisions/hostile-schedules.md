# Assertions in every build, and hostile schedules

## Problem

3,701 tests passed while 2 to 3% of real clients [crashed](../bugs/silent-supernodes-crash-client.md) in a short silence. The tests' pools were too small to fill a cache, their pauses too short to expire a link, and undefined
behaviour went unnoticed outside the sanitized unit tests.

## Assertions

| Option | Verdict |
|---|---|
| A fourth build with `_GLIBCXX_ASSERTIONS`, for simulations and end-to-end tests | Another build in CI, and the tested programs would not be the shipped ones |
| The assertions in every build (chosen) | An abort at the cause replaces undefined behaviour in the product too |

## Schedules

`tests/e2e/test_hostile_schedules.py` draws scenarios with 250 to 450 clients, pools of about 20 to 100 full supernodes, up to 95% loss, delays of 6 s and a pause of 60 to 120 s in each. A crash, a hang, an oversized message or a broken safety promise fails it.
CI runs 24 seeds, which take about 16 s each. The first 60 passed, after the fixes of the crashes. They are drawn in Python because another mode of `simulate` would be a feature that only this test uses.
