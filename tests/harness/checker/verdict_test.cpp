#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using VerdictRules = HistoryFixture;

TEST_F(VerdictRules, ExpectationsBoundMetricsInclusively) {
  add_ring(1s, 0, {CallId{1}, 1});
  add_refused_call(1s, 2, {CallId{2}, 3});
  overrides = {"expect.call_failure_rate=0.5", "expect.call_setup_success_min=0.5"};
  expect_pass();
  for (const char* assignment :
       {"expect.call_failure_rate=0.49", "expect.call_setup_success_min=0.51"}) {
    overrides = {assignment};
    EXPECT_EQ(check_history().verdict, Verdict::fail);
  }
}

TEST_F(VerdictRules, ExpectationWithoutASampleIsInvalidExceptForAudioGaps) {
  overrides = {"expect.audio_gap_p99=1s"};
  expect_pass();
  overrides = {"expect.dropped_calls_max=0"};
  expect_invalid("expect.dropped_calls_max has no sample");
}

TEST_F(VerdictRules, LateGeneratorIsInvalid) {
  add_record(10s, no_device, record::ProcessSampled{1000, 10, 3000});
  expect_pass();
  records.back().body = record::ProcessSampled{1000, 11, 300};
  expect_invalid("fell behind");
  records.back().body = record::ProcessSampled{1000, 1, 3001};
  expect_invalid("fell behind");
}

TEST_F(VerdictRules, MissedDeadlineIsInvalidOnlyIfLagCanExplainIt) {
  add_restart(10s, 0);
  add_record(15100ms, 0, record::SignedIn{Epoch{2}});
  add_record(20s, no_device, record::ProcessSampled{1000, 1, 499});
  EXPECT_EQ(check_history().verdict, Verdict::fail);
  records.back().body = record::ProcessSampled{1000, 1, 600};
  expect_invalid("may have caused the violations of sign_in_deadline");
  add_restart(30s, 1);
  add_record(35700ms, 1, record::SignedIn{Epoch{2}});
  EXPECT_EQ(check_history().verdict, Verdict::fail);
}

class LateDialReply : public HistoryFixture {
 protected:
  void SetUp() override {
    add_ring(50s, 2, {CallId{2}, 3}, 5100ms);
    add_record(60s, no_device, record::ProcessSampled{1000, 1, 3000});
    expect_invalid("may have caused the violations of no_stale_ring");
  }
};

TEST_F(LateDialReply, LagDoesNotExcuseARingThatStartsAfterTheReplacement) {
  add_takeover();
  add_ring(11s, 0, {call, 1});
  expect_violation("no_stale_ring", "which device 10 replaced");
}

TEST_F(LateDialReply, LagDoesNotExcuseARingThatContinuesAfterTheReplacement) {
  add_takeover();
  add_ring(10s, 0, {call, 1});
  add_record(12s, 1, record::CallEnded{call, CallEndReason::superseded});
  expect_violation("no_stale_ring", "kept ringing");
}

TEST_F(LateDialReply, LagDoesNotExcuseAMissingReply) {
  add_record(1s, 0, record::CallDialed{call, 1});
  expect_violation("no_stale_ring", "no reply");
}

TEST_F(LateDialReply, LagDoesNotExcuseAViolationOfAnotherPromise) {
  add_login(10s, 10, 1, record::SignInRefused{.error = ErrorCode::wrong_password}, 1);
  expect_violation("sign_in_deadline", "no retry-after");
}

TEST_F(VerdictRules, IncompleteRunIsInvalid) {
  header.host_count = 2;
  expect_invalid("covers 1 of 2 hosts");
  overrides = {"population.online=5", "duration=200s"};
  expect_invalid("only 4 of 5 clients");
  expect_invalid("lasted 100.0 s");
  records.erase(records.begin());
  expect_invalid("ends before the run finished");
}

TEST_F(VerdictRules, CrashOrInconsistentHistoryIsInvalid) {
  add_record(1s, 0, record::Stopped{StopCause::unexpected});
  add_record(1s, 1, record::Started{1});
  add_record(1s, 99, record::SignedIn{});
  expect_invalid("device 0 died");
  expect_invalid("device 1 starts while it runs");
  expect_invalid("device 99 has a record before its first start");
}

TEST_F(VerdictRules, StormPromisesAreJudgedOnlyInTheirScope) {
  add_record(-10s, 0, record::PresenceWatched{1});
  overrides = {"event.0={at = '1s', kind = 'restart', fraction = 0.30, downtime = '1s'}"};
  add_record(1s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::kill, true});
  expect_violation("presence_lag", "user 1");
  overrides.emplace_back("event.0.fraction=0.31");
  EXPECT_EQ(check_history().verdict, Verdict::pass);
  EXPECT_EQ(get_promise("presence_lag").violation_count, 1);
  overrides = {"event.0={at = '1s', kind = 'rebind', fraction = 0.11}"};
  EXPECT_FALSE(get_promise("presence_lag").is_judged);
  overrides.clear();
  add_record(2s, no_device, record::DirectoryFaultChanged{1, DirectoryFault::pause, true});
  EXPECT_FALSE(get_promise("storm_recovery").is_judged);
  EXPECT_TRUE(get_promise("durability").is_judged);
}

TEST_F(VerdictRules, OutageOfTheDirectoryExcusesOnlyStormRecovery) {
  overrides = {
      "event.0={at = '1s', kind = 'directory_fault', fault = 'kill', target = 'all', "
      "duration = '1m'}"};
  for (std::uint8_t replica = 0; replica < 3; ++replica) {
    add_record(1s, no_device, record::DirectoryFaultChanged{replica, DirectoryFault::kill, true});
  }
  add_ring(2s, 0, {CallId{1}, 1});
  add_ring(5s, 2, {CallId{2}, 3});
  const Findings findings = check_history();
  for (const PromiseResult& promise : findings.promises) {
    EXPECT_EQ(promise.is_judged, promise.id != "storm_recovery") << promise.id;
  }
  EXPECT_EQ(findings.counters.at("rings_without_directory"), 1);
}

TEST_F(VerdictRules, SafetyIsJudgedUnlessAMajorityOfDisksIsFaultyAtOnce) {
  add_record(1s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::wipe_disk, true});
  add_record(9s, no_device, record::DirectoryFaultChanged{1, DirectoryFault::wipe_disk, true});
  EXPECT_FALSE(get_promise("durability").is_judged);
  add_record(5s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::wipe_disk, false});
  EXPECT_TRUE(get_promise("durability").is_judged);
}

TEST_F(VerdictRules, SessionsAreJudgedWithUpToTwoRolledBackWitnesses) {
  for (const DeviceIndex device : {0, 1, 1}) {
    add_record(1s, device, record::WitnessRolledBack{});
  }
  EXPECT_TRUE(get_promise("no_stale_ring").is_judged);
  add_record(2s, 2, record::WitnessRolledBack{});
  EXPECT_EQ(get_promise("no_stale_ring").not_judged_reason, "3 witnesses were rolled back");
  EXPECT_TRUE(get_promise("durability").is_judged);
}

TEST_F(VerdictRules, ScenarioWithoutExpectationsGetsTheDefaultBounds) {
  overrides = {"event.0={at = '1s', kind = 'rebind', fraction = 0.11}"};
  add_connected_call(5s);
  expect_pass();
  add_record(50s, 1, record::AudioGap{call, 11'000});
  EXPECT_EQ(check_history().verdict, Verdict::fail);
  records.pop_back();
  add_refused_call(1s, 2, {CallId{2}, 3});
  EXPECT_EQ(check_history().verdict, Verdict::fail);
}

TEST_F(VerdictRules, NamesTheEventThatPutsAPromiseOutOfScope) {
  overrides = {
      "event.0={at = '1s', kind = 'cross_traffic', fraction = 1, duration = '1s', share = 0.9}",
      "event.1={at = '1s', kind = 'call_surge', multiplier = 3, duration = '1s'}"};
  EXPECT_TRUE(get_promise("presence_lag").is_judged);
  overrides.emplace_back("event.2={at = '7s', kind = 'rebind', fraction = 0.11}");
  EXPECT_EQ(get_promise("presence_lag").not_judged_reason, "event.2 is rebind 11% at 7 s");
}

TEST_F(VerdictRules, StormPromisesAreJudgedWhileATenthOfTheClientsIsDisrupted) {
  const auto is_judged_with = [&](const std::string& last_event) {
    overrides = {"event.0={at = '1s', kind = 'partition', fraction = 0.04, duration = '5s'}",
                 "event.1={at = '1s', kind = 'rebind', fraction = 0.02}",
                 "event.2={at = '2s', " + last_event + "}"};
    return get_promise("call_continuity").is_judged;
  };
  EXPECT_TRUE(is_judged_with("kind = 'suspend', fraction = 0.03, duration = '5s'"));
  EXPECT_TRUE(is_judged_with("kind = 'clock_jump', fraction = 1, offset = '1h'"));
  EXPECT_FALSE(is_judged_with("kind = 'suspend', fraction = 0.05, duration = '5s'"));
  EXPECT_FALSE(is_judged_with("kind = 'suspend', fraction = 0.03, duration = '6m'"));
  EXPECT_FALSE(is_judged_with("kind = 'rebind', fraction = 0.03, supernode_fraction = 0.5"));
}

}  // namespace
}  // namespace cedarline::harness
