#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class TimeToCallable : public HistoryFixture {
 protected:
  TimeToCallable() {
    add_restart(10s, 1);
    add_record(11s, 1, record::SignedIn{Epoch{2}});
    add_refused_call(10s, 0, {CallId{1}, 1, CallPurpose::start_probe, false, 1});
  }

  const record::CallDialed second_probe{CallId{2}, 1, CallPurpose::start_probe, false, 1};
};

TEST_F(TimeToCallable, RunsFromTheStartToTheFirstRing) {
  add_ring(11s, 0, second_probe, 1500ms);
  add_ring(13s, 2, {CallId{3}, 1, CallPurpose::start_probe, false, 1});
  for (const char* suffix : {"p50", "p95", "p99", "p999"}) {
    expect_metric(std::string("time_to_callable_") + suffix, 2.5, 1);
  }
  EXPECT_EQ(check_history().causes.at("slowest_starts").at(0).outcome, "slow_attach_or_invite");
}

TEST_F(TimeToCallable, NeverIsInfiniteDespiteAnUnverifiedBusyReply) {
  add_refused_call(12s, 0, second_probe, ErrorCode::busy);
  expect_metric("time_to_callable_p50", infinity, 1);
}

TEST_F(TimeToCallable, TimeCutOffIsExcluded) {
  add_record(12s, 1, record::ImpairmentChanged{.is_cut_off = true});
  add_record(40s, 1, record::ImpairmentChanged{});
  add_ring(40s, 0, second_probe, 1s);
  expect_metric("time_to_callable_p50", 3, 1);
}

TEST_F(TimeToCallable, KillWithinThirtySecondsIsCountedApart) {
  add_record(40s, 1, record::Stopped{});
  expect_metric("time_to_callable_p50", 0, 0);
  EXPECT_EQ(check_history().counters.at("starts_interrupted_before_callable"), 1);
  records.back().time = 41s;
  expect_metric("time_to_callable_p50", infinity, 1);
}

using ProbedStart = HistoryFixture;

TEST_F(ProbedStart, IsInfiniteWithoutADialAndCountsOnceWithOne) {
  add_restart(10s, 1);
  add_record(10s, 1, record::StartProbeOpened{});
  expect_metric("time_to_callable_p50", infinity, 1);
  add_ring(11s, 0, {call, 1, CallPurpose::start_probe, false, 1}, 500ms);
  expect_metric("time_to_callable_p50", 1.5, 1);
}

using ProbeOfAReplacedDevice = HistoryFixture;

TEST_F(ProbeOfAReplacedDevice, OpensNoSampleForTheDeviceThatRings) {
  add_takeover();
  add_restart(50s, 1);
  add_record(50s, 0, record::CallDialed{call, 1, CallPurpose::start_probe, false, 1});
  add_record(51s, 10, record::Ringing{call});
  add_record(51s, 0, record::DialReplied{call});
  expect_metric("time_to_callable_p50", 0, 0);
}

TEST_F(ProbeOfAReplacedDevice, DoesNotMakeTheOtherDeviceNeverCallable) {
  add_takeover();
  add_restart(50s, 1);
  add_refused_call(50s, 0, {call, 1, CallPurpose::start_probe, false, 1});
  EXPECT_EQ(check_history().counters.at("starts_never_callable"), 0);
}

using OrphanRecovery = HistoryFixture;

TEST_F(OrphanRecovery, ProbeFromAnEarlyClockIsNotAboutAnEarlierDeath) {
  use_two_hosts();
  add_record(-10s, 20, record::Started{.user = 20, .has_state = true, .host = 1});
  add_record(-5s, 1, record::PrimaryChanged{3});
  add_record(10s, 3, record::Stopped{});
  add_record(14s, 1, record::PrimaryChanged{20});
  add_ring(50s - 10ms, 0, {CallId{1}, 1, CallPurpose::orphan_probe, false, 1}, 510ms);
  add_record(50s, 20, record::Stopped{});
  expect_metric("orphan_recovery_p99", 0.5, 1);
}

TEST_F(OrphanRecovery, RunsFromTheDeathOfThePrimary) {
  add_record(-5s, 1, record::PrimaryChanged{3});
  add_record(-5s, 2, record::PrimaryChanged{3});
  add_record(5s, 2, record::PrimaryChanged{0});
  add_record(10s, 3, record::Stopped{});
  add_ring(11s, 0, {CallId{1}, 1, CallPurpose::orphan_probe, false, 1}, 500ms);
  add_ring(20s, 0, {CallId{2}, 2, CallPurpose::orphan_probe, false, 2});
  expect_metric("orphan_recovery_p99", 1.5, 1);
}

}  // namespace
}  // namespace cedarline::harness
