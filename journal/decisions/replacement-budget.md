# One budget for the promotions that rest on timeouts

## Problem

After a pause of 10 s, a pool on one shared core grew fourfold, and the new members' presence traffic kept that core saturated. [An earlier fix](../bugs/timeouts-promote-every-candidate.md) had classified each
suspected loss, but kept three draws that repeat at every tick or alarm. Repeated independent draws select everyone.

## Design

[The manual](../../docs/supernodes.md#promotion) has the rules, and `ReplacementBudget` and `StallDetector` the code.
