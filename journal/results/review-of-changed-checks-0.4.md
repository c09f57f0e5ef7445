# Review of the changed checks of 0.4

The reviewer is a model that wrote none of the changes. It read every removed or changed line from ff8d915e to eb7b6137 in the existing files of `tests`, `tools`, `models`, `src/harness` and the build,
and in the promises, the limits and the known issues. It built and ran nothing. No file of `scenarios` changed, and no test file was deleted. Changes that are not listed only add assertions, or follow a signature.

## Looser

| Check | Change | Verdict |
|---|---|---|
| The audit's rule for `login_order_unknown` | It needed a loss of all clocks. Logins under 1 s apart now excuse it too, and so did any `delay_packets` within 5 s | **Still looser.** 3db37309 narrowed the 5 s to 1 s plus four times the fault's delay, on any route. Within that, a refusal of the newer login used to fail. Under 1 s, `superseded` was accepted before |
| `suspend`, in scenarios, mutants and random schedules | A frozen host lost all datagrams. Then it got up to 256 at its resume, such as a takeover notice | **Mostly restored** by 3db37309: hosts with an even index lose them again. Both faults occur, the earlier one on half as many hosts |
| Limit: calls without the directory | 19 of 31 witnesses after 6 to 7 minutes, not 13 | **Weaker, and stated.** It is the cost of [short leases](../decisions/short-leases.md) |
| Limit: a history's epochs | After 4 million logins an account is refused. Its epochs used to repeat | A refusal replaces a wrong answer. Stated since 3db37309, with the list versions that can still repeat |
| Promise: the newest login wins | Its text allowed any two logins within 250 ms to resolve either way | **Restored** by 3db37309: the lesser of 250 ms and the round trips. Within the round trips, the newer [can now be refused](../decisions/login-intervals.md#cost) |

## As strict, or stricter

| Check | Change | Verdict |
|---|---|---|
| `test_media_is_exchanged_only_with_the_phone` | It listens for a refused tone, and counts no frames | As strict for late, repeated and foreign packets, by [the recorded runs](../bugs/silence-suppression-reveals-speech.md). It no longer shows that a malformed datagram yields no frame; unit tests cover the parser |
| `InboundTranscoderTest` | Counts decoded frames | Same counts and sizes |
| `RtpPortPoolTest` | Short calls confirm their end | Same assertions. A new test has the unconfirmed end |
| Six tests of a resumed copy | Expect `stale_state`, not `superseded` | As strict, with the same deadlines |
| `RevocationStopsASignInWhoseTokenHasBeenAccepted` | Expects `superseded`, not `invalid_token` | Same refusal. **The date now refuses first, so this test no longer reaches the check of the voided token** |
| `SignInThatWasGivenBeforeItIsRefused` | An operator's sign-out must refuse it too | Stricter |
| `RetiredKeyFileAndARecordedResumeDoNotRenewADevice` | Uses the record's nonce, not 0 | As strict: the request still succeeds with the right key |
| `NextHistoryStartsAboveAllLoginsOfOneStep` | Runs the log rules of 0.3 | Same assertions. Two other tests run the present rules at the limit |
| `WitnessChainTest` | The fixture moved to a header, and gives each peer a location | Same assertions |
| `test_devices_resume_without_a_password` | Adds 0.3 | Same epochs for the earlier archives, which are unchanged |
| `create_upgrade_fixture.py` | Resizes from 3 to 5, not from 1 to 3 | Affects only the new archives |
| Mutant `disjoint_quorums` | Follows the changed line | The same fault |
| `handovers.pml`, `records.pml` | A roster that another history has retired may prove the handover | Follows the product. The safety properties, the failing variants and the goals all remain |
| `restores.pml`, `resizing.pml` | New configurations and variants | Stricter |
| `_GLIBCXX_ASSERTIONS` | Moved from two presets to every build | Stricter |
| `Makefile` | Hostile schedules run with the simulations | Nothing is dropped |

## Removed expected failures and known issues

| Issue | Verdict |
|---|---|
| A busy call is listed as `no_answer` | Fixed. The test's body is unchanged |
| A caller is killed during its dial | Fixed, with the same body. A lost state directory is not, and is listed again |
| A permit shows an invisible user's session | Fixed in the directory, with the same body. Witnesses and the index group are listed |
| Epochs repeat after 4 million logins | Fixed, with the same body |
| Eleven witnesses vanish | Fixed, with the same body. Seventeen are a new expected failure |
| A `restore` of a majority is undone | Fixed. The unit test sets `may_miss_completion` itself, but two end-to-end tests run the command |
| A lagging replica refuses the newer login | No longer `superseded`, but still refused, with `login_order_unknown`. A stated limit |
| A later account keeps display names | Fixed, with a test |
| An old SIP phone is heard in a later call | Fixed, with tests, unless a quarantined port must be reused. That is listed again |
| A snapshot dials after a password change | Narrowed. The rest is a known issue, with an expected failure |

## Not checked

New test files, and whether any test fails without its fix. Several new known issues have no test, and say so.

## Changes of the work on overload

Two models that had not written them read these.

| Change | Verdict |
|---|---|
| `OneClientsFalseSuspicionSendsNoOtherClientToTheSuspect` leaves out the index's requests | **Slightly looser:** an excess of those goes unnoticed. The margin is unchanged |
| `pool_loss_evidence_test` is replaced by `replacement_budget_test` | **Looser:** its class is deleted, and the expiry of a sample and the prompt answers have no counterpart |
| `test_voter_verifies_the_database_that_the_leader_sends` first waits for a scrub | As strict. The reviewer's two corrections were made afterwards |
| The expected failure of permits on a slow log became a test | The same bound, with two supernodes and 30 s instead of four and 2 minutes |
| A silent call's probe is INFO | Only the method changed |
| A 407 pauses all tunnels only for port 443 | **A narrower precondition**, which follows the change of behaviour. The new test covers the other ports |

## Changes of the work on promises

A model that had written none of them read these, up to 1727932e.

| Change | Verdict |
|---|---|
| The workload: eligible hosts create no accounts | **Looser.** It followed three invalid runs of a new simulated scenario. In every scenario, no witness or supernode now runs `create_account`, or is erased in the read-back. No event stated that fault, and `lose_state_fraction` still erases them |
| `FormerAttachmentTest.DeviceRingsBeforeItHasPublishedItsLocation`: the caller is a contact, not a stranger | **Looser.** A stranger now rings only after the confirmation, which is the cost of a privacy fix. After this review, `StrangerRingsOnceTheDeviceIsConfirmed` restored the old set-up and its 5 s, without "before `signed_in`" |
| `BacklogDetectorTest.TcpUplinkOfHalfTheRate…`, new in this range: 2 s became 2.5 s | **Looser** than its first form, whose fixture ran no timer. The 0.5 s is a recorded cost of a fix. Its sibling has two longer stalls, not three, because the first form passed without the fix |
| `--storms-only`: new addresses, losses of the quorum, longer lists, more account changes | Stricter in its faults. **Looser** in one respect: it draws no network under 3,000 clients. Each seed gives another storm. Other random schedules draw as before |
| `PoolLossTest.ClientsThatStartWithoutAPool…` passes with a back-off that the directory states | As strict, after this review. The fix covers only small networks, so the old body is an expected failure again, and the known issue is back |
| `NewEligiblePeersServeAsWitnesses` became `NewWitnessesTest` | As strict: the same body, then a check of the lease's end. The fix covers 7 minutes of an outage, not 3.5 h, as the limits state |
| `ElectedPeerAttachesToItselfBehindANatWithoutHairpinning` became `HairpinTest` | Stricter: the same filter and 2 minutes, with whole peers, both modes and calls both ways |
| `GrowingQueuePhaseTest.LeavesTheRelayInTimeWheneverTheAudioStarts` | Stricter: fixed, and with twice as many phases |
| Fixed, with the same body: `UnusedClaimMayHave64Bits`, `PartitionEvictsNoSupernodeThatHasClients`, `AttachesToItselfWithin1Second`, `RingLastsBehindADeepBuffer`, `CallsSurviveTheLossOfMostOfTheUplink`, `DeviceWithWorkingUdpStopsDiallingSilentReplicas`, `ChoiceThatOnlyTheWitnessesHaveHoldsAfterTheOutage`, `WitnessesThatJoinedLaterKnowOfARemoval`, `LateReportIsListedAfterTheWallClockIsSetBack`, `IndexRefusesThePresenceAfterEveryMemberHasRestarted`, `test_response_to_a_trunk_goes_to_the_port_in_via` | Stricter: each must now pass |
| 36 added expected failures | As strict: no test that passed became one. Some show a harder case of a fixed bug, and some a new fix's cost, such as `DeviceRingsInAnOutageBetweenTheTwoSteps` |
| `records.pml` and `short_leases.pml` | Stricter: two more configurations and four more weakened variants. By reading, the new guards remove no behaviour from the old configurations |
| `every-event.toml`: half of the victims get a new address | Stricter |
| `ScriptedWitness` keeps a provisional lease only briefly; the test cluster sends UDP dial-backs | As strict: both follow the product |
| `StaleBlockIsDetectedBeforeAnyRead`, `AuditLog.KeepsItsLimit…`, and the fixtures of tokens, SIP, hosts, presence and `UnevenPoolTest` | As strict: extracted helpers, a renamed accessor, and options that are off by default |
| Limits: repeated epochs, a login during a reboot, a rolled-back block, a lone device's late news, and `unknown` presence moved to the known issues | Stricter: they count as open bugs |
| Limits: a missed call across a clock step and a power loss, and supernodes that nothing can reach, are now limits of any design | As strict: both were known issues, and are narrower now. The first had dropped "or lost", which is restored |
