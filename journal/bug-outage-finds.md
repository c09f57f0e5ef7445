# A tester's open finds in outages

**Found by** a model, as a tester, on real processes with one network namespace for each host. In 440 takeovers and 4,162 rings under random faults, and on islands of 8 to 31 witnesses, no replaced
session rang, dialled or answered with at most two faulty witnesses. With three rolled back, one rang. Delay, loss, lease expiry, splits and key rotation were not tried.

None of these has a test, and no fix was tried.

| Trigger | Result |
|---|---|
| The callee stops within 1 s of a block, its state is rolled back, and the directory is away | The blocked caller rings, 6 of 6 times. The witnesses do not have the list's version yet |
| A contact removes an invisible user, who has not read its lists since | That contact still rings it |
| `sign_in` is repeated during an outage | It is retried, and each `call` waits for it and fails. The device still rings |
| 14 witnesses of a pool of 36 lose their state | Only 22 members hold tables for about 80 s, twice. Further faults then blocked takeovers for over 60 s |
| `change_password` just after a witness permit | The device has no session for about 15 s, while its own replacement is fenced |
