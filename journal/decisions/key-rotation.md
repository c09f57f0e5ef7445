# Key rotation and the signed configuration

## Problem

Release 0.1 had two faults.

1. A peer read `network.toml` once and got its ticket once. After the documented rotation, running clients
   stayed `signed_in` while every call failed.
2. A rotation kept `root_secret`. The challenge tag, which is the only check of a password, derived from it, so
   the old file signed in as anyone with any password. `KeyRenewalTest.KeyFileSignsInWithoutAPasswordOnlyUntilItIsRetired`
   performs that sign-in. Replacing `root_secret` instead voids every device secret: 8M password prompts.

The options below were compared by reasoning. Only the chosen ones were built.

## Who signs

| Option | Consequence |
|---|---|
| The ticket key, with a chain of one link per rotation | Between a leak and the rotation, the thief signs a fork, and supernodes spread it. That captures every client for good, which is worse than the leak. The chain also grows without bound. |
| The same, with a commitment to the next key | The next key must be kept off the replicas, so this is an offline key with more steps. |
| **An offline key (chosen)** | One signature verifies however many configurations a client has missed. A change of replicas needs an operator's command. |

A chain remains only for replacing the offline key. It also gives 0.1 networks their path: their files pin no
signing key, so the ticket key stands in and endorses the first real one. The signature covers the chain. In the
first draft it did not, and a supernode could have stripped the link that older clients need.

The configuration is in the replicas' files, not in the log: the secret half has to be copied by the operator
anyway, and a restore of an old backup must not bring back old keys. The key file carries a copy, because the 0.1
procedure copied only that file, and most replicas would then have announced nothing.

## How a device proves itself after its generation is retired

| Option | Consequence |
|---|---|
| Keep retired secrets for resumes | The device id travels in the clear, so any tunnel's owner who has the old file resumes as that device. |
| A public key in each session row | The row is one full cache line; 32 more bytes double it for 40M rows. |
| A signature in each resume | Public-key work on the storm's path. |
| **Commit to the device's public key in the resume token (chosen)** | The row's `owner_id` already covers the token. No stored byte and no resume changes. Only a renewal pays one X25519 operation. The commitment has 62 bits, salted by user. |

A 0.1 device has no such key. Its first start binds one with its old secret. Every key file still gives that
secret, so the binding must not work on a device that already has a key: new tokens are even and not 0, old ones
0 or odd, and only the latter can be bound.

Each answer uses the generation that authenticated the request. The first plan was to issue the newest generation
always. But a thief with a recorded resume could replay it and read the new session secret. With the chosen rule,
replicas also need not change over at the same instant.

## Renewal without a new epoch

A resume would have needed no new request, but it replaces the session: it ends calls and re-attaches. A renewal
keeps the claims and replaces only the signature. Its window is 20 ms for each supernode, at least 5 s: 13 minutes
and 10,000 renewals/s at 8M clients, against a tier that is sized for 200,000 sign-ins/s.

The first test under call load failed all the same: the call manager ended its calls on every broadcast change but
three, and so on the two new ones. It now lists the changes that do end a call.

## Distribution

Polling would cost every client a request a minute for an event that comes once in months. The serial instead rides on
answers that exist, and is absent from the protobuf while it is 0. The updater has no timer or retry state,
because each later answer repeats the hint.

A simulated network has no signing key, so its peers share one configuration and allocate no updater.

## Not done

Presence keys still derive from `root_secret`. Rotating them makes every online contact read its access again: with
an estimated 10 online contacts each, 80M reads, ten times the renewals themselves. The threat model lists it.
