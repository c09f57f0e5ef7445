# Below the minimum version, a device kept a deleted account's contacts

**Found by** an outside tester, a model, on real processes of version 0.3.

The account was deleted while its outdated device was off. Each later start got `upgrade_required`, kept the lists, and showed them.

## Cause

The directory refused the version before it checked who owns the login. That also hid a takeover and an operator's sign-out.

## Fix

An outdated resume is answered after a read of the log: with the ownership error if there is one, and otherwise with `upgrade_required`.

**Cost.** An outdated resume takes a sign-in slot and a read, once every 1 to 5 minutes.

## Options

A check of the replica's own store needs no slot, but a lagging replica would end a valid session.

## Tests

`MinimumVersionTest.DeviceOfADeletedAccountErasesItsLists` failed before.
