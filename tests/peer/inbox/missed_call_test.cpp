#include "directory/core/inbox_store.hpp"
#include "inbox_fixture.hpp"
#include "peer/call/call.hpp"
#include "peer/inbox/stored_reports.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct MissedCallTest : InboxTest {
  CallId ring_ann() { return run_successfully(bob, {call, "ann"}).call_id; }
  std::ptrdiff_t count_events() const { return ann->count_events(EventKind::missed_call); }
};

TEST_F(MissedCallTest, CallToARebootingUserIsReportedOnceAfterItsReturn) {
  ann->kill_process();
  const std::int64_t dial_time = cluster.get_unix_time();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  network.run_for(40s);
  start_peer(ann);
  ASSERT_EQ(count_events(), 1);
  const MissedCall& missed = get_last_event(ann, EventKind::missed_call).missed_call;
  EXPECT_EQ(missed.user, "bob");
  EXPECT_NEAR(missed.time.time_since_epoch().count(), dial_time, 1);
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
  EXPECT_EQ(list_calls(bob), Lines{});

  ann->kill_process();
  start_peer(ann);
  WholePeer& second_device = add_user("ann");
  EXPECT_EQ(list_calls(&second_device), Lines{"bob offline"});
  EXPECT_EQ(count_events() + second_device.count_events(EventKind::missed_call), 1);
}

TEST_F(MissedCallTest, UserWhoHasNeverSignedInGetsTheEventAtTheFirstSignIn) {
  ASSERT_EQ(dial(bob, "dora"), ErrorCode::unreachable);
  network.run_for(20s);
  const WholePeer& dora = add_user("dora");
  network.run_for(1s);
  EXPECT_EQ(dora.count_events(EventKind::missed_call), 1);
}

TEST_F(MissedCallTest, BusyCalleeGetsTheEventDuringItsCall) {
  run_successfully(ann, {.kind = answer, .call_id = ring_ann()});
  ASSERT_EQ(dial(carl, "ann"), ErrorCode::busy);
  network.run_for(1s);
  EXPECT_EQ(count_events(), 1);
  EXPECT_EQ(list_calls(ann), Lines{"carl busy"});
}

TEST_F(MissedCallTest, BusyCalleeGetsTheEventAlthoughTheCallerExitsAtOnce) {
  run_successfully(ann, {.kind = answer, .call_id = ring_ann()});
  ASSERT_EQ(dial(carl, "ann"), ErrorCode::busy);
  carl->kill_process();
  network.run_for(3s);
  EXPECT_EQ(count_events(), 1);
}

TEST_F(MissedCallTest, RejectionAsBusyReachesTheCallerAndIsListed) {
  run_successfully(ann, {.kind = reject, .presence = Presence::busy, .call_id = ring_ann()});
  EXPECT_EQ(list_calls(ann), Lines{"bob busy"});
  EXPECT_EQ(get_last_event(bob, EventKind::call_ended).reason, CallEndReason::rejected);
  EXPECT_EQ(get_last_event(bob, EventKind::call_ended).error.code, ErrorCode::busy);
}

TEST_F(MissedCallTest, RejectionAsBusyAfterTheCallersReportIsListedAsBusy) {
  const CallId call_id = ring_ann();
  cut_off_peer(*ann);
  run_successfully(ann, {.kind = reject, .presence = Presence::busy, .call_id = call_id});
  run_successfully(bob, {.kind = hang_up, .call_id = call_id});
  network.run_for(15s);
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_EQ(list_calls(ann), Lines{"bob busy"});
}

TEST_F(MissedCallTest, UnansweredRingIsListedOnceAlthoughBothEndsReportIt) {
  // The application may use one call_id for every call.
  for (const Duration ring_duration : {Duration(1s), peer::ring_timeout + 1s}) {
    run_successfully(bob, {.kind = call, .user = "ann", .call_id = CallId{7}});
    network.run_for(ring_duration);
    bob->run_command({.kind = hang_up, .call_id = CallId{7}});
    network.run_for(15s);
  }
  EXPECT_EQ(list_calls(ann), Lines(2, "bob no_answer"));
  EXPECT_EQ(count_events(), 2);
}

TEST_F(MissedCallTest, RingIsListedIfEitherEndCrashesOrTheCalleeShutsDown) {
  for (WholePeer* victim : {ann, bob}) {
    ring_ann();
    victim->kill_process();
    network.run_for(30s);
    start_peer(victim);
  }
  ring_ann();
  ann->request_shutdown();
  network.run_for(1s);
  ann->kill_process();
  start_peer(ann);
  EXPECT_EQ(list_calls(ann), Lines(3, "bob no_answer"));
}

TEST_F(MissedCallTest, EventForARingThatAShutdownEndsFollowsTheNextStart) {
  ring_ann();
  ann->request_shutdown();
  network.run_for(1s);
  ann->kill_process();
  EXPECT_EQ(count_events(), 0);
  start_peer(ann);
  EXPECT_EQ(count_events(), 1);
}

TEST_F(MissedCallTest, AnsweredDeclinedAndCancelledCallsAreNotListed) {
  for (const CommandKind kind : {answer, reject, hang_up}) {
    const CallId call_id = ring_ann();
    run_successfully(ann, {.kind = kind, .call_id = call_id});
    network.run_for(2s);
    bob->run_command({.kind = hang_up, .call_id = call_id});
    network.run_for(2s);
  }
  bob->submit_command({.kind = call, .user = "ann", .call_id = CallId{7}});
  run_successfully(bob, {.kind = hang_up, .call_id = CallId{7}});
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, ReactionConcurrentWithTheCallersHangUpIsNotListed) {
  for (const CommandKind kind : {reject, hang_up}) {
    const CallId call_id = ring_ann();
    bob->submit_command({.kind = hang_up, .call_id = call_id});
    run_successfully(ann, {.kind = kind, .call_id = call_id});
    network.run_for(15s);
    EXPECT_EQ(list_calls(ann), Lines{});
  }
  EXPECT_EQ(count_events(), 0);
}

TEST_F(MissedCallTest, AnswerThatTheCallersHangUpOvertakesIsNotListed) {
  const CallId call_id = ring_ann();
  bob->submit_command({.kind = hang_up, .call_id = call_id});
  ASSERT_EQ(get_outcome(ann->run_command({.kind = answer, .call_id = call_id})),
            ErrorCode::unknown_call);
  network.run_for(15s);
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, AnswerThatSignOutFollowsSucceedsAndIsNotListed) {
  EXPECT_EQ(run_together(*ann, {{.kind = answer, .call_id = ring_ann()}, {sign_out}}),
            Outcomes(2, ok));
  network.run_for(15s);
  EXPECT_EQ(list_calls(&add_user("ann")), Lines{});
}

TEST_F(MissedCallTest, AnswerThatTheCallerMissesIsNotListed) {
  const CallId call_id = ring_ann();
  cut_off_peer(*bob);
  run_successfully(ann, {.kind = answer, .call_id = call_id});
  run_successfully(bob, {.kind = hang_up, .call_id = call_id});
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, LateReportOfARejectionRemovesOnlyItsEntry) {
  run_successfully(bob, {.kind = hang_up, .call_id = ring_ann()});
  network.run_for(15s);
  const CallId call_id = ring_ann();
  cut_off_peer(*ann);
  run_successfully(ann, {.kind = reject, .call_id = call_id});
  run_successfully(bob, {.kind = hang_up, .call_id = call_id});
  network.run_for(15s);
  ann->kill_process();
  network.filter = nullptr;
  start_peer(ann);
  EXPECT_EQ(list_calls(ann), Lines{"bob no_answer"});
  EXPECT_EQ(count_events(), 1);
}

TEST_F(MissedCallTest, RetransmittedReportKeepsTheDialTime) {
  ann->kill_process();
  const std::int64_t dial_time = cluster.get_unix_time();
  bob->submit_command({call, "ann"});
  network.run_for(4s);
  network.filter = [](const Packet& /*packet*/) { return false; };
  network.run_for(3500ms);
  network.filter = [](const Packet& /*packet*/) { return true; };
  start_peer(ann);
  ASSERT_EQ(count_events(), 1);
  EXPECT_NEAR(
      get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
      dial_time, 1);
}

TEST_F(MissedCallTest, DialThatHasWaitedForASignInIsDatedByItsCommand) {
  ann->kill_process();
  bob->hashing_duration = 4s;
  const std::int64_t dial_time = cluster.get_unix_time();
  ASSERT_EQ(run_together(*bob, {make_sign_in("bob"), {call, "ann"}}),
            (Outcomes{ok, ErrorCode::unreachable}));
  start_peer(ann);
  EXPECT_NEAR(
      get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
      dial_time, 1);
}

TEST_F(MissedCallTest, RoundingOfASecondReportDoesNotMoveTheEntry) {
  const auto report_dial = [this](std::uint32_t age_seconds) {
    directory::proto::MissedCallReports reports;
    directory::proto::MissedCallReport& report = *reports.add_reports();
    report.set_other_user(to_underlying(crypto::derive_user_id("ann")));
    report.set_age_seconds(age_seconds);
    auto& store = cluster.replicas.back().store;
    const directory::AccountStore accounts(store);
    directory::SessionTable sessions(store);
    directory::InboxStore inboxes(store, accounts, sessions);
    inboxes.apply_reports(crypto::derive_user_id("bob"), reports, 1000, std::nullopt,
                          directory::LogRules::latest);
    return inboxes.load_inbox(crypto::derive_user_id("ann")).missed_calls(0).unix_time();
  };
  EXPECT_EQ(report_dial(0), 1000);
  EXPECT_EQ(report_dial(2), 1000);
  EXPECT_EQ(report_dial(3), 997);
}

TEST_F(MissedCallTest, SlowDialThatRingsLeavesNoStoredReport) {
  cut_off_peer(*ann);
  const CommandId id = bob->submit_command({call, "ann"});
  network.run_for(3100ms);
  EXPECT_FALSE(bob->records[overlay::StateKey::missed_calls].empty());
  network.filter = nullptr;
  ASSERT_TRUE(network.run_until([&] { return bob->replies.contains(id); }, 2s));
  ASSERT_EQ(get_outcome(bob->replies.at(id)), ok);
  EXPECT_TRUE(bob->records[overlay::StateKey::missed_calls].empty());
  run_successfully(ann, {.kind = answer, .call_id = bob->replies.at(id).call_id});
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, RingThatAShutdownEndsIsListedAlthoughThatDeviceNeverReturns) {
  ring_ann();
  kill_replicas();
  ann->request_shutdown();
  network.run_for(1s);
  EXPECT_EQ(get_last_event(ann, EventKind::call_ended).reason, CallEndReason::hung_up);
  EXPECT_EQ(get_last_event(bob, EventKind::call_ended).reason, CallEndReason::remote_hung_up);
  ann->kill_process();
  cluster.restart_replicas();
  network.run_for(60s);
  EXPECT_EQ(list_calls(&add_user("ann")), Lines{"bob no_answer"});
}

TEST_F(MissedCallTest, RingThatTheApplicationEndsWithoutItsUserIsListed) {
  for (const Presence presence : {Presence::away, Presence::offline}) {
    run_successfully(ann, {.kind = reject, .presence = presence, .call_id = ring_ann()});
    network.run_for(2s);
    EXPECT_EQ(get_last_event(bob, EventKind::call_ended).reason, CallEndReason::no_answer);
  }
  EXPECT_EQ(list_calls(ann), (Lines{"bob offline", "bob no_answer"}));
}

TEST_F(MissedCallTest, AnswerThatTheCallerMissesIsNotListedAfterACrashOfTheCallee) {
  const CallId call_id = ring_ann();
  cut_off_peer(*bob);
  run_successfully(ann, {.kind = answer, .call_id = call_id});
  network.run_for(2s);
  ann->kill_process();
  start_peer(ann);
  network.run_for(30s);
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, DialOfACallerThatIsKilledDuringItIsListed) {
  ann->kill_process();
  bob->submit_command({call, "ann"});
  network.run_for(4s);
  bob->kill_process();
  start_peer(bob);
  start_peer(ann);
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
}

TEST_F(MissedCallTest, BlockedCallerLeavesNoneWithOrWithoutTheDirectory) {
  run_successfully(ann, {block_user, "bob"});
  ann->kill_process();
  EXPECT_EQ(dial(bob, "ann"), ErrorCode::blocked);
  kill_replicas();
  EXPECT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  EXPECT_EQ(dial(carl, "ann"), ErrorCode::unreachable);
  cluster.restart_replicas();
  network.run_for(30s);
  start_peer(ann);
  EXPECT_EQ(list_calls(ann), Lines{"carl offline"});
  EXPECT_TRUE(bob->records[overlay::StateKey::missed_calls].empty());
}

TEST_F(MissedCallTest, CallerWhoWasExcludedAtTheDialIsNotListedAfterItsAdmission) {
  const Command contacts_only = make_policy(CallPolicy::contacts);
  for (const auto& [exclusion, admission] : std::initializer_list<std::pair<Command, Command>>{
           {{block_user, "bob"}, {unblock_user, "bob"}},
           {contacts_only, make_policy(CallPolicy::anyone)},
           {contacts_only, {add_contact, "bob"}}}) {
    run_successfully(ann, exclusion);
    cut_off_peer(*bob);
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    run_successfully(ann, admission);
    network.filter = nullptr;
    network.run_for(60s);
    EXPECT_EQ(list_calls(ann), Lines{}) << to_string(admission.kind);
  }
}

TEST_F(MissedCallTest, AdmissionHidesNoLaterCallAndNoneOfACallerWhoWasNotExcluded) {
  run_successfully(ann, {add_contact, "bob"});
  run_successfully(ann, make_policy(CallPolicy::contacts));
  cut_off_peer(*bob);
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  run_successfully(ann, make_policy(CallPolicy::anyone));
  run_successfully(ann, {unblock_user, "bob"});
  run_successfully(carl,
                   {.kind = hang_up, .call_id = run_successfully(carl, {call, "ann"}).call_id});
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_EQ(list_calls(ann), (Lines{"carl no_answer", "bob offline"}));
}

TEST_F(MissedCallTest, LateReportIsJudgedByTheListsAtItsDial) {
  const Command contacts_only = make_policy(CallPolicy::contacts);
  const Command anyone = make_policy(CallPolicy::anyone);
  const Command addition{add_contact, "bob"};
  const Command removal{remove_contact, "bob"};
  struct Case {
    std::vector<Command> before_dial;
    std::vector<Command> after_dial;
    bool is_listed = false;
  };
  int index = 0;
  for (const auto& [before_dial, after_dial, is_listed] : std::initializer_list<Case>{
           {{addition, contacts_only}, {anyone, removal}, true},
           {{addition, contacts_only}, {removal, anyone}, true},
           {{}, {contacts_only, anyone}, true},
           {{}, {{block_user, "bob"}, {unblock_user, "bob"}}, true},
           {{contacts_only}, {anyone, addition}, false},
           {{contacts_only}, {addition, removal, anyone}, false},
           {{addition, {block_user, "bob"}}, {contacts_only, {unblock_user, "bob"}}, false}}) {
    for (const Command& command : before_dial) {
      run_successfully(ann, command);
    }
    cut_off_peer(*bob);
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    for (const Command& command : after_dial) {
      run_successfully(ann, command);
    }
    network.filter = nullptr;
    network.run_for(60s);
    EXPECT_EQ(list_calls(ann), Lines(is_listed ? 1 : 0, "bob offline")) << "case " << index++;
    for (const Command& command : {anyone, removal, {clear_missed_calls}}) {
      run_successfully(ann, command);
    }
  }
}

TEST_F(MissedCallTest, ChangesUnderAFastWallClockHideNoCallAfterItsCorrection) {
  cluster.wall_clock_error = 1h;
  register_again(ann, "ann");
  for (const Command& command : {make_policy(CallPolicy::contacts), make_policy(CallPolicy::anyone),
                                 Command{block_user, "bob"}, Command{unblock_user, "bob"}}) {
    run_successfully(ann, command);
  }
  cluster.wall_clock_error = {};
  ann->kill_process();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  start_peer(ann);
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
}

// journal/bugs/corrected-wall-clock-drops-missed-calls.md
struct CorrectedClockTest : MissedCallTest {
  CorrectedClockTest() {
    run_successfully(ann, {block_user, "bob"});
    cluster.wall_clock_error = 1h;
    run_successfully(ann, {unblock_user, "bob"});
    cluster.wall_clock_error = {};
  }

  void expect_late_report_to_be_listed() {
    cut_off_peer(*bob);
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    network.run_for(3min);
    network.filter = nullptr;
    network.run_for(2min);
    EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
  }
};

TEST_F(CorrectedClockTest, LateReportIsListedAfterTheWallClockIsSetBack) {
  expect_late_report_to_be_listed();
}

// journal/bugs/corrected-wall-clock-drops-missed-calls.md
TEST_F(CorrectedClockTest, ExpectedFailureLateReportIsListedAfterARebootOfAllHostsToo) {
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.power_off_replica(index);
  }
  cluster.restart_replicas();
  network.run_for(15s);
  expect_late_report_to_be_listed();
}

TEST_F(MissedCallTest, InvisibleCalleeGetsTheEventAndSendsTheCallerNothing) {
  run_successfully(ann, {.kind = set_presence, .presence = Presence::invisible});
  network.run_for(15s);
  int reply_count = 0;
  network.filter = [&](const Packet& packet) {
    const auto media = call::parse_media_datagram(packet.datagram);
    reply_count += media && media->type == call::MediaType::signal_reply ? 1 : 0;
    return true;
  };
  EXPECT_EQ(bob->run_command({call, "ann"}).error.value().cause, CallFailureCause::callee_offline);
  network.run_for(15s);
  EXPECT_EQ(count_events(), 1);
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
  EXPECT_EQ(reply_count, 0);
}

TEST_F(MissedCallTest, ReportOutlastsAnOutageAndARestartOfTheCallerAndKeepsItsTime) {
  ann->kill_process();
  kill_replicas();
  const std::int64_t dial_time = cluster.get_unix_time();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  bob->kill_process();
  network.run_for(5min);
  start_peer(bob);
  start_peer(ann);
  cluster.restart_replicas();
  ASSERT_TRUE(network.run_until([&] { return count_events() == 1; }, 60s));
  EXPECT_NEAR(
      get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
      dial_time, 2);
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
}

TEST_F(MissedCallTest, QueuedReportIsDatedByTheWallClockAfterAReboot) {
  for (const bool is_of_version_0_3 : {false, true}) {
    bob->wall_clock_offset = is_of_version_0_3 ? 0h : 1000h;
    cut_off_peer(*bob);
    const std::int64_t dial_time = cluster.get_unix_time();
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    bob->kill_process();
    Bytes& record = bob->records.at(overlay::StateKey::missed_calls);
    if (is_of_version_0_3) {
      auto stored = wire::parse_message<peer::pb::StoredReports>(record).value();
      stored.clear_has_wall_clock_times();
      record = wire::serialize_message(stored);
    }
    // The machine is off for an hour, which its boot clock does not count.
    bob->wall_clock_offset = 1001h;
    network.filter = nullptr;
    start_peer(bob);
    network.run_for(30s);
    EXPECT_NEAR(
        get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
        dial_time - (is_of_version_0_3 ? 0 : 3600), 2);
  }
}

TEST_F(MissedCallTest, QueuedReportKeepsItsDateAfterACorrectionOfTheWallClock) {
  for (const bool is_rebooted : {false, true}) {
    bob->kill_process();
    bob->config.boot_clock_id = 1;
    bob->wall_clock_offset = 1000h;
    start_peer(bob);
    cut_off_peer(*bob);
    const std::int64_t dial_time = cluster.get_unix_time();
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    bob->wall_clock_offset = 1001h;
    if (is_rebooted) {
      bob->request_shutdown();
      network.run_for(1s);
      bob->config.boot_clock_id = 2;
    }
    bob->kill_process();
    network.filter = nullptr;
    start_peer(bob);
    network.run_for(30s);
    EXPECT_NEAR(
        get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
        dial_time, 2);
  }
}

TEST_F(MissedCallTest, QueuedReportKeepsItsDateAfterACorrectionAndAPowerLoss) {
  bob->kill_process();
  bob->config.boot_clock_id = 1;
  bob->wall_clock_offset = 1000h;
  start_peer(bob);
  cut_off_peer(*bob);
  const std::int64_t dial_time = cluster.get_unix_time();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  bob->wall_clock_offset = 1001h;
  network.run_for(6s);
  bob->kill_process();
  bob->config.boot_clock_id = 2;
  network.filter = nullptr;
  start_peer(bob);
  network.run_for(30s);
  EXPECT_NEAR(
      get_last_event(ann, EventKind::missed_call).missed_call.time.time_since_epoch().count(),
      dial_time, 2);
}

TEST_F(MissedCallTest, RingOutlastsAStepOfTheWallClockOnlyWithANewPermit) {
  ring_ann();
  ann->wall_clock_offset += 1h;
  network.run_for(10s);
  EXPECT_EQ(ann->count_events(EventKind::call_ended), 0);
  cut_off_peer(*ann);
  ann->wall_clock_offset += 1h;
  ann->run_command({get_status});
  network.run_for(301ms);
  EXPECT_EQ(get_last_event(ann, EventKind::call_ended).reason, CallEndReason::permit_expired);
}

TEST_F(MissedCallTest, RingEndsWhenTheWallClockShowsAPauseOfTheMachine) {
  const CallId call_id = ring_ann();
  ann->wall_clock_offset += 20s;
  EXPECT_EQ(get_outcome(ann->run_command({.kind = answer, .call_id = call_id})),
            ErrorCode::unknown_call);
  EXPECT_EQ(get_last_event(ann, EventKind::call_ended).reason, CallEndReason::permit_expired);
}

TEST_F(MissedCallTest, QueuedReportIsNotSentUnderAnotherUsersSession) {
  ann->kill_process();
  kill_replicas();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  bob->run_command({sign_out});
  cluster.restart_replicas();
  start_peer(ann);
  run_successfully(bob, make_sign_in("dora"));
  network.run_for(60s);
  EXPECT_EQ(list_calls(ann), Lines{});
  run_successfully(bob, make_sign_in("bob"));
  EXPECT_EQ(list_calls(ann), Lines{"bob offline"});
}

// journal/bugs/clear-erases-unseen-missed-call.md
TEST_F(MissedCallTest, ExpectedFailureCallThatAClearErasesHasHadItsEvent) {
  CEDARLINE_CHECK(list_calls(ann).empty());
  cut_off_peer(*ann);
  CEDARLINE_CHECK(dial(bob, "ann") == ErrorCode::unreachable);
  network.run_for(200ms);
  network.filter = nullptr;
  run_successfully(ann, {clear_missed_calls});
  network.run_for(1min);
  EXPECT_TRUE(count_events() == 1 || list_calls(ann) == Lines{"bob offline"});
}

TEST_F(MissedCallTest, RepeatedReportDoesNotUndoAClear) {
  ann->kill_process();
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  const Bytes queue = bob->records.at(overlay::StateKey::missed_calls);
  ASSERT_FALSE(queue.empty());
  start_peer(ann);
  run_successfully(ann, {clear_missed_calls});
  bob->kill_process();
  bob->records[overlay::StateKey::missed_calls] = queue;
  start_peer(bob);
  EXPECT_EQ(list_calls(ann), Lines{});
  EXPECT_TRUE(bob->records[overlay::StateKey::missed_calls].empty());
}

TEST_F(MissedCallTest, DeletionErasesTheListAndTheCallsInOthersLists) {
  for (const auto& [caller, callee] : {std::pair(bob, "ann"), {ann, "carl"}, {bob, "carl"}}) {
    run_successfully(
        caller, {.kind = hang_up, .call_id = run_successfully(caller, {call, callee}).call_id});
    network.run_for(2s);
  }
  ASSERT_EQ(list_calls(ann).size(), 1);
  register_again(ann, "ann");
  EXPECT_EQ(list_calls(ann), Lines{});
  EXPECT_EQ(list_calls(carl), Lines{"bob no_answer"});
}

TEST_F(MissedCallTest, NextAccountOfANameDoesNotGetAReportThatWasQueuedBeforeTheDeletion) {
  cut_off_peer(*bob);
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  register_again(ann, "ann");
  network.filter = nullptr;
  network.run_for(60s);
  ASSERT_TRUE(bob->records[overlay::StateKey::missed_calls].empty());
  EXPECT_EQ(list_calls(ann), Lines{});
  run_successfully(bob, {.kind = hang_up, .call_id = ring_ann()});
  EXPECT_EQ(list_calls(ann), Lines{"bob no_answer"});
}

TEST_F(MissedCallTest, NextAccountOfANameDoesNotGetAReportThatWasQueuedAfterTheDeletion) {
  run_successfully(ann, {.kind = delete_account, .password = password});
  network.run_for(5s);
  cut_off_peer(*bob);
  ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
  network.run_for(10s);
  run_successfully(ann, {create_account, "ann", password});
  run_successfully(ann, make_sign_in("ann"));
  network.filter = nullptr;
  network.run_for(60s);
  ASSERT_TRUE(bob->records[overlay::StateKey::missed_calls].empty());
  EXPECT_EQ(list_calls(ann), Lines{});
}

TEST_F(MissedCallTest, ListOutlastsAPowerLossAndIsInTheBackupAndTheExport) {
  run_successfully(bob, {.kind = hang_up, .call_id = ring_ann()});
  ASSERT_EQ(list_calls(ann).size(), 1);
  const auto backup = cluster.create_backup();
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.power_off_replica(index);
  }
  cluster.restart_replicas();
  network.run_for(10s);
  EXPECT_EQ(list_calls(ann).size(), 1);
  run_successfully(ann, {clear_missed_calls});
  cluster.restore_backup(backup);
  network.run_for(10s);
  AdminDevice admin(cluster);
  const auto response = admin.run_operation(&AdminDevice::Operation::mutable_export_account, "ann");
  EXPECT_EQ(response.value().account().missed_calls().entries().at(0).user_name(), "bob");
}

TEST_F(MissedCallTest, CommandsNeedASessionAndTheDirectory) {
  const std::vector<Command> commands{{list_missed_calls},
                                      {list_contact_requests},
                                      {clear_missed_calls},
                                      {reject_contact_request, "bob"},
                                      make_policy(CallPolicy::contacts)};
  EXPECT_EQ(run_together(add_peer(), commands),
            Outcomes(commands.size(), ErrorCode::not_signed_in));
  kill_replicas();
  EXPECT_EQ(get_outcome(ann->run_command({list_missed_calls})), ErrorCode::unavailable);
  EXPECT_EQ(get_outcome(ann->run_command({clear_missed_calls})), ErrorCode::outcome_unknown);
}

TEST_F(MissedCallTest, QueueOfAnOutageIsBoundedAndKeepsTheCallsToOtherUsers) {
  kill_replicas();
  carl->kill_process();
  ann->kill_process();
  ASSERT_EQ(dial(bob, "carl"), ErrorCode::unreachable);
  std::vector<std::size_t> sizes;
  for (int index = 0; index < 210; ++index) {
    ASSERT_EQ(dial(bob, "ann"), ErrorCode::unreachable);
    sizes.push_back(bob->records[overlay::StateKey::missed_calls].size());
  }
  EXPECT_LE(sizes.back(), sizes[198] + 10);
  cluster.restart_replicas();
  network.run_for(30s);
  start_peer(ann);
  start_peer(carl);
  EXPECT_EQ(list_calls(ann).size(), 100);
  EXPECT_EQ(list_calls(carl), Lines{"bob offline"});
}

}  // namespace
}  // namespace cedarline::test
