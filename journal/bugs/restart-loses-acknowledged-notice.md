# A restart of its supernodes lost a suspended device's notice

**Found by.** A model, as a tester. Commit ff51f76 has it too.

**Symptom.** Devices were suspended for 7 s. Meanwhile their users signed in elsewhere, those devices died, and the three supernodes
restarted. All 12 were still shown online 40 s after their return. Without the restart, or after a suspend of 16 s, each learned within 1.5 s.

**Cause.** A replica stops repeating a notice that a supernode has acknowledged, and the supernode holds it only in memory. A client
validates its session only after a silence of over 14 s.

**First fix, incomplete.** A client validated when its primary answered with a new attachment id. A model, as a tester, then found three other routes:
the primary stays down, the client has no UDP, or earlier restarts have used up the limit for claims, which dropped the excess. In each, 3 to 6 of 6 devices never learned.

**Fix.** A client tracks which attachments hold its notices. A holder that answers with its state intact adds every locatable attachment. When no
responsive holder is left, by any route, the client validates until it gets an answer. A pending update of its location hint counts as that
validation, except in a call. A [silence of over 3 s](late-link-after-suspend-loses-notice.md) causes one too, and a claim over the limit is deferred by 30 s.

| Variant | Seeds of `NoticeContinuityTest` that fail |
|---|---|
| The first fix | 81 of 300 (an earlier form of the test), 5 of 24 |
| Holders alone | 1 of 500: the supernodes with the lookup restarted, and the surviving standby never got the notice |
| Holders and suspends | 0 of 1,200 |

Validating always by a hint update sent a second request after each long partition, and was dropped.

**Tests.** `NoticeContinuityTest` mixes suspends, restarts, deaths, clients without UDP and takeovers. It and `ClaimOverTheRateLimitIsDeferred` failed before.

**Open.** A notice is still lost if each supernode that takes it fails before passing it on, while the device keeps another attachment and
is away for under 3 s. The device cannot ring, and its periodic validation ends the session within an hour.
`UnforwardedNoticeTest.ExpectedFailureDeviceLearnsOfItAlthoughThoseSupernodesRestart` shows it.

**Attempt, rejected.** The supernode with the lookup acknowledged a password sign-in's notice only once the device or one of its supernodes had it, or the index
named none. That test then passed, as did the other simulated tests of takeovers, attachments and supernodes. With six simulated supernodes and three replicas, one run each:

| | Before | After |
|---|---|---|
| Sign-in that replaces a session in a call, at round trips of 300 ms | 0.9 s | 1.5 s |
| Notices from replicas for one takeover | 12 | 12 |
| The same, if the device has died with its supernodes | 88 | 144 |
| Notices for 50 takeovers at 100 a second | 1,453 | 1,453 |
| Notices for 500 | 6,754 | 11,703 |

The grant waits for that acknowledgement, so each takeover of a call pays for the lookup. And a supernode at its limit of lookups makes the replicas
send the notice to others, which adds load in a storm. The batched notices of resumes would still be lost. That outweighs a fault in which no old session rings.

**Cost.** `cedarline simulate` at 6,000 clients, seeds 1 to 3. Validations count as datagrams, but not as attempts. No difference clearly exceeds that between seeds.

| | `pool-loss` before | After | `sharp-storm` before | After |
|---|---|---|---|---|
| `directory_amplification` | 3.68, 3.05, 3.02 | 2.99, 2.57, 2.87 | 1.13, 1.13, 1.15 | 1.14, 1.12, 1.21 |
| `directory_attempts_per_second_max` | 752, 646, 640 | 585, 443, 616 | 91, 101, 98 | 107, 97, 113 |
| `directory_datagrams_per_second` | 491, 462, 475 | 471, 449, 476 | 329, 329, 332 | 328, 332, 331 |

## Outcome

Fixed with two acknowledgements. The rejected attempt was slow because one acknowledgement both released the grant and ended the repetition, and costly because
each repetition went to another supernode. Now *taken* releases the grant, as before. The replica then asks the same supernode again after 1.5 s, which starts no
second lookup, until the answer is *stored*. Only silence moves the lookup elsewhere, also that of a batched resume.

A notice is stored once its recipient has it, or every supernode of the recipient: the client already validates when all of those lose their state. Two members of
the index would not do, since they do not deliver it. An absent record counts only at the third lookup, because a member may be loading.

The supernode does not report unasked, which would need it to remember each replica's nonce. That costs one more notice and signature for each lookup.

`DeviceLearnsOfItAlthoughThoseSupernodesRestart` was the expected failure. `DeviceLearnsOfItAlthoughThoseSupernodesDie` and
`ResumeIsAnnouncedAlthoughTheSupernodeOfItsLookupIsSilent` are new, as is the variant `TAKEN_IS_STORED` of `models/takeovers.pml`.

`sharp-storm` at 3,000 clients, simulated, seeds 1 to 3. No call failed.

| | Before | After |
|---|---|---|
| `directory_datagrams_per_second` | 182, 175, 183 | 193, 197, 188 |
| `directory_amplification` | 1.15, 1.03, 1.08 | 1.16, 1.13, 1.06 |
| `supernode_control_kbps_mean` | 249, 250, 254 | 262, 253, 268 |

The added datagrams explain about 1 kbit/s of the last row. The rest was not traced, and may be chance.
