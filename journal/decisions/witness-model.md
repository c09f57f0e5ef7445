# Witnesses: the design, model-checked

These are the rules behind [witnesses](../../docs/witnesses.md) and [rosters](../../docs/rosters.md), as checked by `models/witnesses/*.pml`.
`tests/models/test_witness_models.py` runs them.

[Short leases](short-leases.md) later added a second pair of quorums, and [a second restore](../bugs/second-restore-blocks-sign-ins.md) changed rule D3.

## Problem

Every ring needs a commit in the directory's log, so calls stop with the directory. [Leases](ring-permits.md) only move the
wait to the takeover. A draft design adds *witnesses*: peers of which a ring asks R, and a takeover *fences* W, out of a
*roster* of n. A model had reviewed the draft by reading. The property to check:

> From the moment that a newer login is acknowledged, the replaced session neither rings nor dials, with or without the directory.

## Result

The core holds: n = 31, R = 13, W = 21 and three vouchers tolerate two faulty members of each roster. The draft had two errors
around `restore`, an unsafe lease renewal, two margins that are too short, and several unstated rules without which the property fails.

| # | The draft | Counterexample | Variant | Correction |
|---|---|---|---|---|
| 1 | Renewals commit every 5 minutes, and a witness counts the lease from its request | It asks long after the last renewal, and gets a full lease. The directory's wait ends first | `PERIODIC_RENEWAL` | L2 |
| 2 | The obvious repair of 1: reply with the time that remains | The replicas' hosts reboot, and the reply overstates the remainder by the downtime. A returning replica then reports that downtime, and the wait ends early | `REMAINING_LEASE` | L2 |
| 3 | The directory waits on the log clock | A rebooted replica stamps the renewal with its lower bound. The clock then jumps forward, and time from before the renewal counts | `LAGGING_TIMESTAMP`, `EARLIER_MISSING_TIME` | L5 |
| 4 | Renewals stop *while* fewer than W respond | The lease ends, a takeover skips the roster, the members return and are renewed without the floor. Or a renewal overtakes the decision that it has ended | `REVIVED_ROSTER`, `UNCONDITIONAL_EXPIRY` | L6 |
| 5 | After `restore`, first logins fence too, and the directory retires the old rosters that it hears of | A roster newer than the backup serves an island. The user logs in again and is acknowledged; the old device rings. The draft admits this, and makes the wait optional | `NO_HISTORY_WAIT` | H3, D |
| 6 | A certificate is valid if it reaches the floor | `restore` loses a login. Its epoch is above the restored floor, so the *new* rosters accept it beside the restored login, until the next takeover | `FLOOR_ONLY` | H2 |
| 7 | A higher process counter vetoes, and R witnesses confirm a restart | 2R < n, so two clones each keep a quorum | `CONFIRMED_BY_R` | V3 |
| 8 | Successors load the table; after a leak, all reload it | A member acknowledges a floor, loads an older table, and signs | `REPLACING_LOAD` | T2 |
| 9 | Unstated: when a member may delete data | It deletes a retired roster and accepts a replay of it, or drops the other half of a split while it signs for the parent | `FORGOTTEN_RETIREMENT`, `TRIMMED_TABLE` | T4, R4 |
| 10 | Unstated: what a signature and a lease name | A member of two rosters signs for the successor, and that completes a quorum of the retired parent. Or the successor's renewal extends the parent | `UNNAMED_ROSTER`, `SHARED_LEASE` | P2, L1 |
| 11 | Unstated: when a copy stores its machine id | It stores it, restarts before its replacement commits, and resumes as the original. Both ring | `EARLY_BINDING` | C6 |
| 12 | Unstated: what records a finished fence | A second replica's late record of fence 2 releases login 3 | `UNNUMBERED_FENCE` | C3 |

Two more come from arithmetic. With clocks within 1%, a wait must be 1.01 / 0.99 = 1.0202 times the time that it covers. So 15.3 s
is 3 ms short of a permit, and 2% is 2.5 s short of a lease.

Suspicions that were wrong:

- **Vouchers and liars.** Of three vouchers one is sound, and one unexpired lease is proof enough. The other ten signers need none.
- **A member that has missed the retirement** still signs. At most n - W = 10 have, and with two liars they are 12.
- **Gaps.** The draft stops a witness at any gap. Only a gap before the roster's own position matters (T3): a later one is like
  a missed last update, which nobody can detect. The stricter rule would silence a witness for a whole outage after one lost datagram.

## The rules

Names in brackets are the variants that fail without the rule. † marks a rule that follows from reasoning, and that no variant checks.

| Constant | Value | Relation to assert |
|---|---|---|
| n, R, W, f | 31, 13, 21, 2 | W + R - n > f |
| Vouchers | 3 | Above f |
| Permit | 15 s, renewed from 11 s | |
| Witness wait | 15.9 s | Above 1.0202 x (permit + 0.5 s), as a client's timer may be that late |
| Lease | 3.5 h | |
| Lease wait | 3 h 35 min | Above 1.0202 x (lease + permit + 0.5 s) |

An *epoch* is (history number, counter). A roster's *id* is (history number, log position). All timers use `CLOCK_BOOTTIME`.

**Faults.** In one roster, liars and rolled-back members are together at most f, and so are liars and members with a paused clock. A
virtual machine that returns to a snapshot of its memory is both rolled back and paused. Any number may reboot, stop or be cut off.

### C. Certificates (directory and device; `certificates.pml`)

1. The row holds `epoch`, the current key, and `fenced_epoch`. A login, a password change and a copy's resume each raise `epoch` and set a
   new key. A sign-out raises it and clears the key. A resume changes neither. Each commit is conditional, as today: a login on its
   challenge, the others on the current key.
2. Each rise of `epoch` starts a fence with that epoch as the floor. Only an account's very first epoch starts none, and counts as
   fenced (but see H3). [`SIGN_OUT_ENDS_FENCE`, `REFUSAL_ENDS_FENCE`, `UNFENCED_REPLACEMENT`]
3. A finished fence commits an entry that names its floor, and `fenced_epoch` becomes the maximum of the two. Any replica may run any
   fence. [`UNNUMBERED_FENCE`]
4. **One function releases certificates**, for first replies, duplicates, retries, resumes and password changes alike. It requires that the request's key is
   the row's, and `fenced_epoch == epoch`. [`DUPLICATE_RELEASES`, `RESUME_RELEASES`]
5. A device stores a new key before it sends it, and may continue a refused login with that key.
6. State with another machine id or inode neither rings, dials nor resumes. It asks for a replacement, and stores the new machine id in
   the same atomic write as the new certificate. [`COPY_KEEPS_EPOCH`, `EARLY_BINDING`]
7. † Evidence of two processes, such as a counter that is used twice, leads to the same replacement.

### P. Permits (callee and witness; `fences.pml`, `rosters.pml`)

1. The callee draws a random nonce for each request and each renewal, and counts the permit from when it *first sent* that nonce.
   [`NO_NONCE`, `EXPIRY_FROM_REPLY`]
2. A signature covers the nonce, the roster's id, both users with their epochs, and whether the signer vouches. [`UNNAMED_ROSTER`, `UNBOUND_VOUCHER`]
3. A witness signs if it serves that roster (T3, R3), and each named user in the roster's range passes its floor (H2). In the same step it
   records the time for each such user, caller or callee. [`CALLEE_WAIT_ONLY`]
4. For the caller and for itself, the callee needs one directory-signed roster whose range has that user, and R signatures of distinct
   members of it, of which three vouch. It checks all this itself, not the supernode. [`CALLEE_ROSTER_ONLY`, `NO_RANGE_CHECK`,
   `REPEATED_SIGNER`, `TWO_VOUCHERS`]
5. Ringing and answering need an unexpired permit, from the witnesses or the directory. † So does connecting two users who dial each other.
6. † Safety depends on no veto and on no refusal by the directory; they only end a ring sooner. A floor vetoes only if its history is the
   roster's, or a liar could replay a floor that `restore` has lost.

### F. Fences (directory and witness; `fences.pml`, `rosters.pml`)

1. A fence covers each roster that has the user in range and is live *at the floor's log position*. The earlier check for W responsive members
   only spares the old session. [`ROSTERS_AT_PRECHECK`]
2. A witness first stops signing below the floor, and then fixes its deadline: one witness wait after the later of its process's start and its
   last signature for that user. [`SIGNING_DURING_SYNC`, `NO_WITNESS_WAIT`, `NO_START_WAIT`] † Later signatures do not move the deadline, or
   requests that name a high epoch would postpone a takeover for ever.
3. It acknowledges, naming the user and the floor, once the deadline has passed and the floor is synced. [`UNSYNCED_FLOOR`] † After a start
   it syncs its file before it acknowledges anything in it.
4. The fence is finished when each covered roster has W acknowledgements of its own members, or has ended (R2), and the directory's own permit wait is
   over. [`SMALL_OVERLAP`, `POOLED_QUORUM`, `NO_DIRECTORY_WAIT`]
5. (`retirements.pml`) A member that has synced a roster's retirement stores no floor for it. It acknowledges a fence for that roster one witness wait after the earlier of its last
   signature for that user under any roster, and its last signature for that roster. An inherited mark counts as a signature at the start.
   [`FENCED_SIGNATURES_ONLY`, `NO_USER_START_WAIT`, `NO_ROSTER_START_WAIT`, `EARLY_EVICTION`, `UNSYNCED_RETIREMENT`, `SHARED_ACKNOWLEDGEMENT`]

### T. Tables (witness; `rosters.pml`)

1. A table holds the epoch of every account in range as of a log position, and signed updates that are chained by position. Floors never expire.
2. Within a history, a floor only rises. A loaded table is merged by maximum. [`REPLACING_LOAD`]
3. A witness signs for a roster only if it has *every* update up to that roster's position. A table that was loaded before the commit is not
   enough. It may store and acknowledge later floors in any order. [`EARLY_SIGNING`, `IGNORED_GAP`]
4. It drops a floor only when it serves no roster that covers that user. [`TRIMMED_TABLE`]
5. † Its witness key is stored with its table. If the table is lost, damaged or erased, so is the key; otherwise it would be a rolled-back member.

### R. Rosters (directory and witness; `rosters.pml`)

1. A roster is live from its commit. A successor, or the two of a split, does not end it. [`PARENT_ENDS_EARLY`]
2. It ends by a log entry, after W acknowledgements of its retirement or by L6. [`SMALL_RETIREMENT`]
3. A member treats a retirement as a floor for all users: it stops signing, syncs, and waits as in F2, from its last signature for that roster. [`NO_RETIREMENT_WAIT`]
4. It remembers the retirement for as long as it keeps its witness key. [`FORGOTTEN_RETIREMENT`]
5. † The directory retires a roster only once its successors hold leases, or an outage could find neither.

### L. Leases (directory and witness; `leases.pml`)

1. A witness has one lease for each roster, and gets it only by a renewal. It vouches while that lasts. [`SHARED_LEASE`]
2. It asks with a random nonce. The directory answers only after a renewal entry that it proposed *after that request arrived* has committed
   and taken effect. One entry may serve all waiting requests. [`PERIODIC_RENEWAL`, `REMAINING_LEASE`]
3. The witness counts the lease from when it first sent the nonce. [`LEASE_FROM_REPLY`]
4. A reboot ends its leases and voids its nonces. It still signs. [`STORED_LEASE`, `REUSED_NONCE`] † A new process with the same boot id may keep a lease.
5. Each replica counts the lease wait on its own clock, from when it *applied* the latest renewal, as it does the permit wait. It may store the elapsed
   time and continue from there after a restart. It uses no timestamp from the log, and no wall clock. [`NO_PERMIT_MARGIN`, `NO_DRIFT_MARGIN`,
   `LAGGING_TIMESTAMP`, `EARLIER_MISSING_TIME`, `WALL_CLOCK_DOWNTIME`]
6. It then proposes an expiry that names that renewal, and takes effect only if none has followed. No renewal takes effect after an expiry.
   [`UNCONDITIONAL_EXPIRY`, `REVIVED_ROSTER`]
7. † Renewals stop while fewer than W members *acknowledge floors*. If it were enough to respond, full disks could block takeovers for ever.
8. † A witness whose lease has run out, or that has been up for a lease without one, stops signing. Otherwise three members that turn hostile years later
   could revive the roster with the help of ten honest ones.

### H. Histories (`restore` and `recover`; `restores.pml`)

1. Epochs and roster ids contain the history number. A new history renews no roster of an earlier one, and its rosters start from its own table. [`COUNTER_EPOCHS`]
2. A certificate of the roster's history passes if it reaches the floor. One of an earlier history passes only if it *equals* the table's entry. [`FLOOR_ONLY`]
3. Each new history starts a *history wait*: one lease wait from when it takes effect, unless D4 ends it sooner. Until then no fence finishes, not even
   that of a first login. Resumes of fenced certificates and the directory's permits continue. [`NO_HISTORY_WAIT`, `FIRST_LOGIN_EXEMPT`, `RESTORED_WAIT`]

With H2, first logins need not send floors after a restore, as the draft had them do.

### D. Ending the history wait early (`handovers.pml`)

H3 alone stops all logins for 3.6 h after each `recover`. These rules, which are new, reduce that to a few round trips and one witness wait if the last roster is reachable.
They cost one more message for each roster change.

1. A signed roster lists its *predecessors*: the rosters that overlap its range and are live at its commit.
2. It gets its first lease only when each predecessor has ended, or W of its members have synced that it has a successor. [`UNANNOUNCED_SUCCESSOR`, `LAST_PREDECESSOR_ONLY`]
3. A new history retires each older roster that it hears of. Each acknowledgement answers a nonce, and says whether the member's lease still lasts, whether it knows of a
   successor, and whether an earlier history had retired the roster. With W of them, of which three vouch and none reports either, that roster was the *last*.
   [`UNVOUCHED_PROOF`, `RETIRED_PROOF`]
4. The wait ends for a hash range once its last roster and all of that one's predecessors are retired. [`UNRETIRED_PREDECESSORS`]
5. No roster commits for a range during its wait. [`ROSTER_DURING_WAIT`]

The proof needs a roster. A network that never had one cannot tell that from a backup, and one that was down for longer than a lease has no vouchers.
Both wait, unless the operator states that no lease can be left. The commands need that option.

### V. Process counters (witness; `counters.pml`)

1. A witness syncs the highest ticket that it has seen for a user, ordered by (epoch, counter). [`UNSYNCED_COUNTER`, `COUNTER_ONLY_ORDER`]
2. It refuses a lower one. A veto carries the higher ticket, signed by the certificate's key. [`UNSIGNED_VETO`]
3. An older process gets no new permit once **W** witnesses have the newer ticket. R confirmations may still report `signed_in`, but exclude nobody, so the device
   continues until W have it. [`CONFIRMED_BY_R`] † The same holds for the version of the block list.

## Limits that remain

Each is a variant that fails. The manual must state them once witnesses exist.

| Variant | Limit |
|---|---|
| `EXTRA_LIAR`, `EXTRA_ROLLBACK`, `EXTRA_PAUSED_CLOCK` | A third faulty member. If 1% of the eligible peers are hostile, 0.4% of rosters have three; at 5%, 20% do |
| `PAUSED_CALLEE` | A callee that is paused with its clock rings for the rest of its permit: up to 15 s, where today it is 2 s |
| `CLONE` | A whole-machine clone shares its original's certificate. Today a resume excludes the other; then only V3 or C7 does |
| `LOST_TAKEOVER` | If `restore` loses a takeover, the replaced login is current again. The lost one can also ring through older rosters during the history wait |
| `SURVIVING_HISTORY` | An abandoned directory that still runs keeps renewing its rosters. The history wait assumes that it has stopped |

An operator who ends a lease wait or a history wait gives up the property for the rest of that lease.

## Arithmetic

n, R and W stay. These are binomial tails for independent failures, with two rosters for a call and one for a takeover. Churn is Lomax (shape 2.5, mean 5 h):
of online peers older than a, the share ((7.5 h + a) / (7.5 h + a + t))^1.5 is left after t. Members are older than 72 h. The first three columns confirm the draft's.

| Calls failing / takeovers waiting, % | n, R, W = 31, 15, 19 | **31, 13, 21** | 63, 26, 40 | 31, 13, 21, two members silent | 31, 13, 21, takeover on two disjoint rosters |
|---|---|---|---|---|---|
| 4% down, or 1 h (1.9% gone), or 3 h (5.4%) | <0.001 | <0.001 | <0.001 | <0.001 / 0.002 | <0.001 |
| 25% down | 0.07 / 2.9 | 0.004 / 13 | <0.001 / 1.5 | 0.02 / 29 | 24 |
| 45% down | 33 / 70 | 9.8 / 89 | 2.1 / 89 | 19 / 96 | 99 |
| 3 h and 25% down | 0.47 / 8.6 | 0.04 / 27 | <0.001 / 7.7 | 0.17 / 48 | 47 |
| 3 h, peers of any age (40% gone) | 12 / 46 | 2.4 / 74 | 0.14 / 64 | 5.9 / 87 | 93 |

The draft's table leaves out the vouchers. A member whose host has rebooted during the outage signs, but cannot vouch:

| Hosts rebooted since the directory stopped | Calls failing, %: **31, 13, 21** | 63, 26, 40 |
|---|---|---|
| 30%; 8% down | <0.001 | <0.001 |
| 60%; 8% down, 3 h | 0.015 | <0.001 |
| 70%; 8% down, 3 h | 0.55 | <0.001 |
| 80%; 8% down, 3 h | 9.8 | 0.045 |
| 90%; all back | 63 | 8.2 |

So n = 31 keeps failed calls under 0.1% at 60%, but not at 70%. If that is too little, raise n: fewer vouchers would tolerate fewer liars. A supernode must
also wait for three vouchers, and not return the first 13 signatures.

## Searches

All are exhaustive, with spin 6.5.2 and no hash compaction. The tests reject a search that a depth or memory limit has cut. They also run 68 variants that must fail, and
14 states that must be reachable: rings and takeovers by each route. Together they take about 90 CPU-seconds.

| Model | In the tests | States | Run once | States |
|---|---|---|---|---|
| `fences` (n, R, W, f) | 4, 3, 3, 1 | 577,357 | 5, 3, 4, 1 | 8,986,746 |
| | 4, 3, 4, 2 | 920,946 | 5, 4, 4, 2 | 14,493,915 |
| | | | 5, 3, 5, 2 | 14,431,583 |
| `rosters` (n, R, W, f) | 3, 2, 2, 0 | 715,866 | 4, 3, 3, 1 | 3,421,112 |
| | 3, 2, 3, 1 | 133,342 | 5, 4, 4, 2 | 15,220,866 |
| | 3, 3, 2, 1 | 209,352 | | |
| `retirements` (one witness; wait in ticks) | 2 | 8,061 | | |
| `leases` (lease, permit in ticks) | 3, 2 | 110,957 | 6, 3 | 2,063,649 |
| `certificates` (requests) | 3 | 22,675 | 5 | 8,761,249 |
| | 4 | 445,878 | | |
| `counters` (n, R, W, f) | 6, 3, 5, 1 | 53,627 | | |
| `restores` (logins, rosters; two restores) | 3, 2 | 2,118,816 | 4, 2 | 10,203,231 |
| `handovers` (rosters; two restores) | 3 | 11,874 | 5 | 8,164,194 |

The longest took 145 s:

```sh
spin -DN=5 -DR=4 -DW=4 -DFAULTS=2 -a models/witnesses/rosters.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -m20000000 -w26
```

Two variants first passed, through faults of the models. `NO_DRIFT_MARGIN` did because the wait had a spare tick. `UNNUMBERED_FENCE` did because a fence was recorded only
once, and its counterexample needs a duplicate.

## Not modelled

- **The composition.** Each model assumes what the others prove. The argument: a stale permit needs R signers of one roster. If that roster committed after the
  floor, T3 stops all but f. Otherwise the fence covered it, and it gave W acknowledgements, was retired or expired. Rosters of other histories fall under H3.
- n = 31 itself. The models depend on it only through W + R - n > f and the voucher count. Clock rates are one spare tick, not percentages.
- Liveness and timing: how long takeovers wait, the 5 s deadline, notices and the last four parties, presence, and the choice of members.
- Signatures, encodings, key rotation, and leaked directory keys. The log is correct within a history, and the directory's permits are those of `permits.pml`.
- The order of logins (`logins.pml`), block lists, deleted accounts whose names are reused, and sessions that were stored before certificates existed.
- More than one user, one roster change in `rosters.pml`, or one hash range in `handovers.pml`. Restores that switch between forks: each starts from a state of the current lineage.
- A modified callee, which can always ring itself.
