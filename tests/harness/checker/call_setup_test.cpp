#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using CallSetup = HistoryFixture;

TEST_F(CallSetup, RingMustComeWithinThreeSeconds) {
  add_ring(1s, 0, {CallId{1}, 1}, 3s);
  add_ring(1s, 2, {CallId{2}, 3}, 3001ms);
  expect_metric("call_failure_rate", 0.5, 2);
  expect_metric("call_setup_success", 1, 2);
  expect_metric("ring_latency_p50", 3, 2);
  expect_metric("ring_latency_p99", 3.001, 2);
}

TEST_F(CallSetup, SurgeHasRecoveredOnceDialsAndFailuresAreNormal) {
  expect_metric("surge_recovery_time", 0, 0);
  overrides = {"event=[{at='10s', kind='call_surge', multiplier=10.0, duration='10s'}]"};
  expect_metric("surge_recovery_time", 0, 1);
  add_refused_call(25s, 0, {call, 1});
  expect_metric("surge_recovery_time", 6, 1);
  // Dials of a user who is offline do not count as calls, and three are within the deviation.
  for (int index = 0; index < 5; ++index) {
    add_refused_call(40s + index * 2s, 2, {CallId(10 + index), 99});
  }
  expect_metric("surge_recovery_time", 23, 1);
  add_refused_call(70s, 0, {CallId{2}, 1});
  expect_metric("surge_recovery_time", infinity, 1);
}

TEST_F(CallSetup, OnlyAStrangersCallToAnInvisibleUserIsLeftOut) {
  add_command(1s, 1, {.kind = CommandKind::set_presence, .presence = Presence::invisible});
  add_refused_call(5s, 0, {.call = CallId{1}, .user = 1, .is_imported_stranger = true});
  add_refused_call(7s, 0, {.call = CallId{2}, .user = 1, .is_imported_stranger = false});
  add_refused_call(11s, 0, {.call = CallId{4}, .user = 2, .is_imported_stranger = true});
  expect_metric("call_failure_rate", 1, 2);
  EXPECT_EQ(check_history().counters.at("calls_to_invisible_strangers"), 1);
}

TEST_F(CallSetup, AudioMustFlowBothWaysWithinOneSecond) {
  add_connected_call(5s, 1s);
  expect_metric("call_failure_rate", 0, 1);
  records.back().time += 1ms;
  expect_metric("call_failure_rate", 1, 1);
  records.pop_back();
  EXPECT_EQ(check_history().causes.at("failed_calls").at(0).outcome, "no_audio");
}

TEST_F(CallSetup, RingThatTheSystemEndsIsAFailure) {
  add_ring(1s, 0, {call, 1});
  add_record(3s, 1, record::CallEnded{call, CallEndReason::permit_expired});
  expect_metric("call_failure_rate", 1, 1);
  add_record(2s, 1, record::CallCommandSent{call, CommandKind::reject});
  expect_metric("call_failure_rate", 0, 1);
}

TEST_F(CallSetup, BusyReplyCountsOnlyIfTheCalleeHasACall) {
  add_refused_call(10s, 2, {CallId{2}, 1}, ErrorCode::busy);
  expect_metric("call_failure_rate", 1, 1);
  add_connected_call(-5s);
  expect_metric("call_failure_rate", 0, 1);
}

TEST_F(CallSetup, JustStartedCalleeCountsAndIsClassified) {
  add_record(9s, no_device, record::DirectoryFaultChanged{0, DirectoryFault::pause, true});
  add_record(-5s, 0, record::PrimaryChanged{3});
  add_restart(10s, 1);
  add_refused_call(10s, 0, {call, 1});
  expect_metric("call_failure_rate", 1, 1);
  expect_metric("call_setup_success", 0, 0);
  const CauseGroup group = check_history().causes.at("failed_calls").at(0);
  EXPECT_EQ(group.outcome, "unreachable");
  EXPECT_EQ(group.conditions, "callee not signed in, directory pause, fault just began");
  EXPECT_THAT(group.examples.at(0).description, testing::HasSubstr("call 1 from device 0"));
}

TEST_F(CallSetup, UnavailableEndsProbesAndUnmeasuredCallsAreExcluded) {
  add_refused_call(-2s, 0, {CallId{1}, 1});
  add_refused_call(1s, 0, {CallId{2}, 1, CallPurpose::start_probe});
  add_refused_call(3s, 0, {CallId{3}, 99});
  add_refused_call(8s, 0, {CallId{4}, 1});
  add_takeover();
  add_record(20s, 2, record::FreezeChanged{true});
  add_refused_call(21s, 0, {CallId{5}, 2});
  add_refused_call(30s, 3, {CallId{6}, 0});
  add_record(32s, 3, record::Stopped{});
  add_refused_call(101s, 10, {CallId{7}, 0});
  expect_metric("call_failure_rate", 0, 0);
}

TEST_F(CallSetup, FinalRefusalOfAValidSessionDoesNotExcuseTheCallee) {
  add_restart(10s, 1);
  add_record(11s, 1, record::SignInRefused{ErrorCode::invalid_argument, 1000});
  add_refused_call(20s, 0, {call, 1});
  expect_metric("call_failure_rate", 1, 1);
}

TEST_F(CallSetup, RingMayPrecedeItsDialInAMergedHistory) {
  add_record(999ms, 1, record::Ringing{call});
  add_record(1s, 0, record::CallDialed{call, 1});
  expect_metric("call_failure_rate", 0, 1);
}

TEST_F(CallSetup, WorstNatIsByTheCalleesClass) {
  add_client(4, NatClass::symmetric);
  add_ring(1s, 4, {CallId{1}, 0});
  add_ring(5s, 1, {CallId{2}, 4});
  add_refused_call(9s, 2, {CallId{3}, 4});
  expect_metric("call_failure_rate_worst_nat", 0.5, 2);
}

class WorstWindow : public HistoryFixture {
 protected:
  /// All calls from 48 s to 52 s fail.
  void add_calls(int calls_per_second) {
    for (int index = 0; index < 100 * calls_per_second; ++index) {
      const Duration time = index * Duration(1s) / calls_per_second;
      const record::CallDialed dial{static_cast<CallId>(index), 1};
      if (time >= 48s && time < 52s) {
        add_refused_call(time, 0, dial);
      } else {
        add_ring(time, 0, dial);
      }
    }
  }
};

TEST_F(WorstWindow, SlidesOverTenSeconds) {
  add_calls(60);
  expect_metric("call_failure_rate", 0.04, 6000);
  expect_metric("call_failure_rate_worst_window", 0.4, 600);
}

TEST_F(WorstWindow, WidensToHoldFiveHundredCalls) {
  add_calls(10);
  expect_metric("call_failure_rate_worst_window", 0.08, 500);
}

TEST_F(WorstWindow, IsTheWholeRunWithFewerCalls) {
  add_calls(1);
  expect_metric("call_failure_rate_worst_window", 0.04, 100);
}

TEST_F(CallSetup, IdleCalleeRateLeavesOutOnlyTrueBusyReplies) {
  add_connected_call(5s);
  add_refused_call(10s, 2, {CallId{2}, 1}, ErrorCode::busy);
  add_refused_call(20s, 2, {CallId{3}, 3}, ErrorCode::busy);
  expect_metric("call_failure_rate", 1.0 / 3, 3);
  expect_metric("call_failure_rate_idle_callee", 0.5, 2);
}

TEST_F(CallSetup, FailureThatTheDelayForcesIsMarkedAndStillCounts) {
  add_record(-10s, 0, record::LinkDescribed{.ip = 1, .uplink_kbps = 400});
  add_connected_call(5s, 1200ms);
  add_record(-10s, 1, record::LinkDescribed{.ip = 2, .uplink_kbps = 400, .extra_delay_ms = 400});
  EXPECT_EQ(check_history().counters.at("calls_failed_forced"), 0);
  add_record(1s, 1, record::ImpairmentChanged{.is_degraded = true, .extra_delay_ms = 100});
  EXPECT_EQ(check_history().counters.at("calls_failed_forced"), 1);
  expect_metric("call_failure_rate", 1, 1);
  EXPECT_THAT(check_history().causes.at("failed_calls").at(0).examples.at(0).description,
              testing::HasSubstr("+500 ms each way"));
}

}  // namespace
}  // namespace cedarline::harness
