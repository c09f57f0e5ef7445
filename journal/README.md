# The journal

Why Cedarline is as it is. Unlike [the manual](../docs/README.md), the journal keeps the past: each entry has the problem, every option that was tried with its numbers, and the wrong guesses. An entry describes the
code of its time, and names commits. All testers and reviewers in it are models.

[Open work](open-work.md) lists what was not run, what got worse, and what must still be decided.

## Decisions

### Sessions and takeovers

- [directory-sign-in](decisions/directory-sign-in.md): Sign-in: a challenge and a conditional commit, so that no retry or replay displaces a newer login.
- [login-order](decisions/login-order.md): Logins are ordered by the date of their command, on the log's clock.
- [login-intervals](decisions/login-intervals.md): A date is an interval, and an unproven order is refused.
- [certificates](decisions/certificates.md): A device signs its own tickets under a certificate, so a restart needs no directory.
- [two-step-enrollment](decisions/two-step-enrollment.md): A sign-in is stored in two steps, so that a refused one never resumes.
- [pending-revocations](decisions/pending-revocations.md): A sign-out is stored, and repeated until the directory confirms it.
- [login-tags](decisions/login-tags.md): Login tags give `superseded` one meaning.
- [takeover-notices](decisions/takeover-notices.md): The directory tells a replaced session itself, by signed notices through supernodes.
- [command-order](decisions/command-order.md): A device's commands start in order, and wait only for conflicts.
- [durable-writes](decisions/durable-writes.md): A peer's writes to disk complete by callback, and block no call.
- [record-scopes](decisions/record-scopes.md): Each stored record has a scope, which decides when a device erases it.
- [password-salt](decisions/password-salt.md): Passwords are normalized, and each account records its salt.
- [key-rotation](decisions/key-rotation.md): Clients follow key rotations and moves through a signed configuration.

### Ring permits and witnesses

- [ring-permits](decisions/ring-permits.md): A permit for each ring, not a lease for each session.
- [answer-permits](decisions/answer-permits.md): `answer` needs a fresh permit, or the caller's clock.
- [witness-model](decisions/witness-model.md): The witnesses' rules, as spin checked and corrected them.
- [witness-protocol](decisions/witness-protocol.md): How those rules became messages and files.
- [witness-snapshots](decisions/witness-snapshots.md): When a witness writes its whole table.
- [rolled-back-privacy](decisions/rolled-back-privacy.md): How a rolled-back device stays invisible, and keeps removed contacts out.
- [rosters](decisions/rosters.md): How the directory keeps rosters, and what takeovers pay.
- [short-leases](decisions/short-leases.md): A larger quorum after 7 minutes, so that lost witnesses block sign-ins no longer.
- [slow-log-copies](decisions/slow-log-copies.md): The copies of a request share one command of a slow log.
- [former-attachments](decisions/former-attachments.md): Invites wait where a restarting callee will attach.
- [deferred-confirmations](decisions/deferred-confirmations.md): A supernode's budget for confirmations that nothing waits for.
- [witness-limits](decisions/witness-limits.md): The wrong answers that witnesses can still cause, and why.
- [roster-records](decisions/roster-records.md): What a restored directory knows of earlier rosters.
- [calls-without-directory](decisions/calls-without-directory.md): How supernodes and callees are found while the directory is away.

### Calls and audio

- [call-setup](decisions/call-setup.md): Invites are plain datagrams.
- [call-round-trips](decisions/call-round-trips.md): When to ring at long round trips.
- [ring-latency](decisions/ring-latency.md): Shortening the time to the ring, and distant calls.
- [call-cpu](decisions/call-cpu.md): The servers' CPU time for a call, and the answer check.
- [call-datagrams](decisions/call-datagrams.md): Cutting the datagrams that a ringing call sends to servers.
- [media-paths](decisions/media-paths.md): The receiver chooses the path, and each end owns one relay.
- [path-quality](decisions/path-quality.md): Leaving bad paths, and surviving the loss of both relays.
- [relay-admission](decisions/relay-admission.md): Relay admission when the pool is short of uplink.
- [low-rate](decisions/low-rate.md): A call without bandwidth sends smaller frames, six to a packet.
- [send-budget](decisions/send-budget.md): One token bucket, which answers refill, bounds a client's hellos and link requests.
- [queue-collapse](decisions/queue-collapse.md): Why relayed call setup collapsed on supernodes short of CPU time, and what narrows that.
- [voice](decisions/voice.md): Opus at a constant size, without forward error correction.
- [echo-cancellation](decisions/echo-cancellation.md): PCM frames, and WebRTC's echo canceller instead of SpeexDSP's.
- [call-controls](decisions/call-controls.md): Mute, hold and call reports.

### Attachment and supernodes

- [link-layer](decisions/link-layer.md): One link layer for all overlay traffic.
- [standby-count](decisions/standby-count.md): Two standbys, not one.
- [total-loss](decisions/total-loss.md): How a client notices that all its attachments are dead.
- [cold-standby](decisions/cold-standby.md): A dormant registration at a candidate covers the loss of the whole pool.
- [promotion-rate](decisions/promotion-rate.md): How a candidate chooses its probability of promotion.
- [replacement-budget](decisions/replacement-budget.md): One budget for the promotions that rest on timeouts.
- [supernode-congestion](decisions/supernode-congestion.md): A congested supernode must keep its clients.
- [supernode-standing](decisions/supernode-standing.md): The directory lists supernodes by others' evidence, not by their claims.
- [idle-datagrams](decisions/idle-datagrams.md): What an idle client's datagrams are for, and heartbeats in place of pings.
- [uplink-estimator](decisions/uplink-estimator.md): Trains raise the uplink's estimate, and one-way delay lowers it.
- [uplink-full-queue](decisions/uplink-full-queue.md): Measuring an uplink whose queue is full before the first probe.
- [uplink-sharing](decisions/uplink-sharing.md): The relay's share of the uplink, and the pool's reserve.
- [partitions](decisions/partitions.md): What the overlay does in a partition during a storm.
- [late-link](decisions/late-link.md): Signing in promptly when the link comes up after the process.
- [start-cost](decisions/start-cost.md): What a client's start costs in a storm.
- [start-tail](decisions/start-tail.md): What the slowest starts wait for.

### Presence

- [presence-index](decisions/presence-index.md): Polled groups, not pairwise push.
- [presence-replication](decisions/presence-replication.md): Every holder compares its records with its source.
- [presence-faults](decisions/presence-faults.md): Three cases in which contacts stayed wrong, which led to that.
- [stranded-members](decisions/stranded-members.md): Three storms in which presence was wrong for over 60 s.
- [presence-backlog](decisions/presence-backlog.md): Presence under a backlog.
- [presence-verification](decisions/presence-verification.md): Where records are verified.
- [presence-scale](decisions/presence-scale.md): Presence at 40,000 supernodes.
- [presence-packing](decisions/presence-packing.md): Packing records, and the peak of their traffic.
- [presence-growth](decisions/presence-growth.md): The memory of presence in a growing pool.
- [presence-key-chains](decisions/presence-key-chains.md): Key chains keep earlier records from a new contact.
- [presence-with-the-account](decisions/presence-with-the-account.md): The chosen presence is stored with the account.
- [unknown-presence](decisions/unknown-presence.md): A presence that cannot be confirmed shows as `unknown`.
- [long-supernode-pause](decisions/long-supernode-pause.md): A long pause of the pool must not show a stopped contact as online.
- [thirty-million](decisions/thirty-million.md): Presence and witnesses at 30M online.

### The directory under load

- [large-directory](decisions/large-directory.md): The directory at 30M sessions.
- [directory-admission](decisions/directory-admission.md): Admission, and a reserved time for each retry.
- [goodput](decisions/goodput.md): The goodput of an overloaded replica.
- [directory-session-table](decisions/directory-session-table.md): The session table is stored as a queue of records.
- [contact-table](decisions/contact-table.md): Contact lists are read from memory.
- [log-cost](decisions/log-cost.md): Cutting the fixed cost of log entries.
- [directory-cpu](decisions/directory-cpu.md): The directory's CPU time after certificates.
- [directory-slow-replica](decisions/directory-slow-replica.md): Keeping one slow replica from slowing the others.
- [distant-replicas](decisions/distant-replicas.md): Timeouts for replicas in several regions.

### The directory's recovery

- [recovery](decisions/recovery.md): A guard around etcd, instead of own consensus code, against disks that forget.
- [recovery-liveness](decisions/recovery-liveness.md): The real supervisors on fibers, against a fake etcd, find the protocol's hangs.
- [absent-replicas](decisions/absent-replicas.md): Removing absent replicas, and changing their number.
- [even-counts](decisions/even-counts.md): Four and six replicas restart without one host.
- [slow-disks](decisions/slow-disks.md): Restarts on slow disks.
- [histories](decisions/histories.md): History numbers decide when a replica may give up its data.
- [sign-in-waves](decisions/sign-in-waves.md): The load at the directory's return, and fences on retired rosters.
- [login-waves](decisions/login-waves.md): The password sign-ins of a power cut, and what each costs every replica.
- [signed-history](decisions/signed-history.md): Clients carry a signed history to stale replicas.
- [log-integrity](decisions/log-integrity.md): Replicas read and verify etcd's files themselves.
- [store-integrity](decisions/store-integrity.md): The state digest and the scrub.
- [lasting-rebuild](decisions/lasting-rebuild.md): A download keeps its files and its source, so that the log cannot outrun it.
- [certified-stores](decisions/certified-stores.md): The log certifies each store's digest.
- [page-checksums](decisions/page-checksums.md): Page checksums in table files, against stale disk blocks.
- [interrupted-commands](decisions/interrupted-commands.md): Killing the operator's commands at every system call.
- [migration](decisions/migration.md): One module converts earlier formats.
- [log-rules](decisions/log-rules.md): A log entry names the rules that apply it, so an upgrade changes no result.
- [package-upgrade](decisions/package-upgrade.md): A trial of the upgrade to the packages of 0.2.

### Features and programs

- [administration](decisions/administration.md): The operator's commands, deletion and tokens.
- [missed-calls-and-requests](decisions/missed-calls-and-requests.md): Missed calls, contact requests, display names and the call policy.
- [client-telemetry](decisions/client-telemetry.md): Measuring calls in production, from clients' reports.
- [sip-gateway](decisions/sip-gateway.md): The SIP gateway, on Sofia-SIP's transaction layer.
- [sip-media-address](decisions/sip-media-address.md): Which RTP stream is a SIP call's other end.
- [missed-call-rule](decisions/missed-call-rule.md): A dial is missed unless the callee's user has reacted.
- [http-proxy](decisions/http-proxy.md): Clients behind an HTTP CONNECT proxy.
- [host-networks](decisions/host-networks.md): Late links, route changes, small MTUs and NAT64.
- [runtime](decisions/runtime.md): An epoll loop, not Asio's sockets and timers.
- [command-table](decisions/command-table.md): One table describes a client's commands for all interfaces.
- [program-split](decisions/program-split.md): Three programs, and the build's cost.

### The harness and the checks

- [judging-metrics](decisions/judging-metrics.md): How promises and metrics are judged.
- [judging-witnesses](decisions/judging-witnesses.md): How the harness judges witnesses.
- [checking-safety](decisions/checking-safety.md): Broken builds and named faults show that the checker can fail.
- [negative-control](decisions/negative-control.md): Making the naive preset a valid control.
- [honest-harness](decisions/honest-harness.md): The harness tells peers nothing about their links.
- [coordinator-free-workload](decisions/coordinator-free-workload.md): A workload without a coordinator.
- [real-process-harness](decisions/real-process-harness.md): Running hosts on real processes.
- [simulator](decisions/simulator.md): The simulator's design and speed.
- [client-memory](decisions/client-memory.md): A simulated client's memory outside presence.
- [scenario-ranges](decisions/scenario-ranges.md): Ranges in scenario files.
- [random-scenarios](decisions/random-scenarios.md): The overlay under scenarios that it was not tuned to.
- [fuzzing-supernodes](decisions/fuzzing-supernodes.md): Fuzzing supernodes as a signed-in account.
- [promise-contradictions](decisions/promise-contradictions.md): Where the manual contradicted itself (M1 to M23).
- [promise-limits](decisions/promise-limits.md): Where the manual promised less than the product's goals (L1 to L27).
- [hostile-schedules](decisions/hostile-schedules.md): Assertions in every build, and random schedules with large pools.
- [test-isolation](decisions/test-isolation.md): Tests keep their files in memory, and simulations run before real-time tests.

## Results

The current figures are in the manual: [storms](../docs/storms.md) and [performance](../docs/performance.md). These entries have every run, also the invalid ones.

- [baresip-behind-nat](results/baresip-behind-nat.md): An unchanged SIP phone through idle time, holds, a new NAT port and a restart.
- [flash-at-full-size](results/flash-at-full-size.md): How 300,000 clients recover from a restart of 90%, and why they first did not.
- [outage-at-full-size](results/outage-at-full-size.md): 300,000 clients in a storm with a power cut and an outage.
- [overload-side-by-side](results/overload-side-by-side.md): The budgets together against 0.3, on one core and in four simulated storms.
- [full-size](results/full-size.md): The full-size runs of 0.3.
- [versions-side-by-side](results/versions-side-by-side.md): Storms and builds of old and new versions, alternately on one machine.
- [time-at-full-size](results/time-at-full-size.md): Where the time goes with 300,000 clients on 140 machines, in two invalid runs.
- [many-machines](results/many-machines.md): Power losses and partitions on separate machines.
- [outage-storms](results/outage-storms.md): Storms without the directory: the misses, traced.
- [real-network-results](results/real-network-results.md): Every storm of 20,000 clients on real processes, up to 0.2.
- [simulated-storms](results/simulated-storms.md): The storms of 0.2 in simulation.
- [random-storms](results/random-storms.md): Random storms on slow and distant links.
- [results-0.1](results/results-0.1.md): Every measurement of 0.1.
- [baseline](results/baseline.md): The first build that passed the baseline storm.
- [peer-benchmark](results/peer-benchmark.md): The comparison with Kamailio and coturn.
- [cost-of-checks](results/cost-of-checks.md): What the library's assertions and further lookups cost.
- [cost-of-fixes](results/cost-of-fixes.md): What the fixes of 0.2 cost in CPU time.
- [directory-performance](results/directory-performance.md): The directory's cost, threads and size.
- [directory-latency](results/directory-latency.md): The latency of a sign-in.
- [command-timing](results/command-timing.md): The worst gap between the console, JSON and the library.
- [supernode-cpu](results/supernode-cpu.md): Supernodes that are short of CPU time.
- [storm-cpu](results/storm-cpu.md): How much machine a real storm needs.
- [swarm-cost](results/swarm-cost.md): Fitting 300,000 clients on 32 cores.
- [debian-13](results/debian-13.md): Debian 13 and etcd 3.5.
- [audit](results/audit.md): The black-box audit of the promises.
- [audit-0.3](results/audit-0.3.md): The audit with witnesses and outages, the earlier finds, and the last outside test.
- [review-of-changed-checks-0.4](results/review-of-changed-checks-0.4.md): A review of the tests and checks that were changed for 0.4.
- [review-of-changed-checks](results/review-of-changed-checks.md): A review of the tests and checks that were changed for 0.3.
- [outside-test-rings](results/outside-test-rings.md): An outside test of rings, takeovers and privacy.
- [outside-test-account-features](results/outside-test-account-features.md): An outside test of missed calls, contact requests and call controls.
- [outside-test-lists](results/outside-test-lists.md): An outside test of sign-ins with their lists, rolled-back devices and upgrades, and of the manual.
- [outside-test-gateway](results/outside-test-gateway.md): An outside test of the SIP gateway, the C interface and the proxy.
- [outside-test-phones](results/outside-test-phones.md): An outside test of the gateway's ports and hold, missed calls, audio files and presence.
- [command-times](results/command-times.md): The time of each client command, through each interface.
- [installation-check](results/installation-check.md): A run of the packages in a new system.

## Bugs

[`bugs/`](bugs) has one entry for each bug, named for its symptom: who found it, its cause, its fix and its test. Those named `K1` to `K37` and `M13` keep their numbers from earlier lists. Most are fixed;
[known issues](../docs/known-issues.md) ranks the open ones. To find the bugs of a part, search that directory for the name of a command, an error or a test.
