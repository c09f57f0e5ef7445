# Assertions in every build, and hostile schedules

## Problem

3,701 tests passed while 2 to 3% of real clients [crashed](../bugs/silent-supernodes-crash-client.md) in a short silence. The tests' pools were too small to fill a cache, their pauses too short to expire a link, and undefined
behaviour went unnoticed outside the sanitized unit tests.

## Assertions

| Option | Verdict |
|---|---|
| A fourth build with `_GLIBCXX_ASSERTIONS`, for simulations and end-to-end tests | Another build in CI, and the tested programs would not be the shipped ones |
| The assertions in every build (chosen) | An abort at the cause replaces undefined behaviour in the product too |
