# The chosen presence is stored with the account

**Problem.** Only the device stored the choice. An invisible user who signed in on a new device was `online` to contacts after 1.5 s.

**Design.** The account's attributes hold the choice. The session row has a copy in three bits, so the grant of a resume carries it without a read
of the store, and the client knows it before its first publication. `sign_in` may name a presence, which replaces it.

**Options for the write.**

- An ordinary write in the request queue. During an outage its unsettled outcome would delay every later command, although
  `set_presence` works without the directory. Rejected by reasoning.
- Chosen: a request with a sequence of its own, stored beside the choice with the epoch. A late copy has no effect. It is repeated until it
  succeeds, and `sign_out` carries a choice that is not yet confirmed.

**Which choice wins.** The first rule let the account's win at a login. `SequentialModelTest` refuted it: a repeated `sign_in` undid a choice
that had not reached the account. Both now carry the epoch of their session, and the later wins, or the device's at a tie. At a resume only the account's `invisible`
is compared, for a device that was killed before it had stored the choice of its login. Version 0.2 stored
no epoch, so its choice yields only to one that the account has got since, and its `invisible` never does.

**Tests.** `NewDeviceTest`. `InvisibleUserStaysInvisible` was an expected failure.

**Cost.** One log command and one account write for each change of presence, at most four a second for a user, a few bytes in a grant, and an account read in the login of a user who has made a choice, or the resume of an invisible one.

The simulated workload names the presence in each login, so only the tests above cover inheritance.
