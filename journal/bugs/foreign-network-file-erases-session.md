# One start with another network's file erased the session

**Found by** an outside tester, a model, on real processes of version 0.3.

A device was started once with the `network.toml` of another running network. It reported `not_signed_in`, and then needed its password in its own network.

## Cause

The `session` record named no network. The other directory key looked like a rotation, and the other directory's refusal of the renewal was final.

## Fix

The record holds the network's `password_salt`, which is random and which no rotation changes. If a record has a login or a pending revocation, and both its salt and its key differ from the file's,
the start fails before it sends or writes anything. A record of an earlier format has no salt. It is foreign if its key differs from that of a file without a serial, since a rotation signs a configuration.

**Cost.** 8 bytes. A state directory of a network that was created again must lose its `session` file by hand. A record of version 0.3 is not protected, at its first start, from a foreign file that has a serial.

## Options

The signing key can be replaced, and the directory's own network id is in no client's file. Keeping the record after a refused renewal would hide real takeovers.

## Tests

`ForeignNetworkTest`: `RefusesASession` and `RefusesAPendingRevocation` failed before.
