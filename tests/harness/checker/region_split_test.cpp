#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

/// From 20 s to 95 s, devices 1 and 3 are on an island without replicas.
class RegionSplit : public HistoryFixture {
 protected:
  RegionSplit() {
    for (const DeviceIndex device : {1, 3}) {
      add_record(20s, device,
                 record::ImpairmentChanged{.is_cut_off_from_directory = true, .island = 2});
      add_record(95s, device, record::ImpairmentChanged{});
    }
  }
};

TEST_F(RegionSplit, OnlyCallsAcrossTheSplitAreLeftOut) {
  add_refused_call(30s, 0, {CallId{1}, 1});
  add_refused_call(18s, 3, {CallId{2}, 2});
  add_ring(30s, 3, {CallId{3}, 1});
  add_refused_call(40s, 1, {CallId{4}, 3});
  add_refused_call(40s, 0, {CallId{5}, 2});
  add_refused_call(96s, 0, {CallId{6}, 1});
  expect_metric("call_failure_rate", 0.75, 4);
  EXPECT_EQ(check_history().counters.at("rings_without_directory"), 1);
}

TEST_F(RegionSplit, CallIsJudgedUntilASplitSeparatesItsEnds) {
  add_connected_call(5s);
  add_record(35s, 0, record::AudioGap{call, 15'000});
  expect_metric("dropped_calls", 0, 1);
  records.back().time = 22s;
  expect_metric("dropped_calls", 1, 1);
}

TEST_F(RegionSplit, PresenceIsJudgedWithinEachSide) {
  for (const DeviceIndex device : {0, 3}) {
    add_record(-10s, device, record::PresenceWatched{1});
    add_record(-5s, device, record::PresenceSeen{1, Presence::online});
    add_record(25s, device, record::PresenceSeen{1, Presence::offline});
    add_record(97s, device, record::PresenceSeen{1, Presence::online});
  }
  const PromiseResult result = get_promise("presence_lag");
  ASSERT_EQ(result.violation_count, 1);
  EXPECT_EQ(result.examples[0].device, 3);
}

TEST_F(RegionSplit, ReplacedDeviceOnTheIslandMustNotRing) {
  add_login(30s, 10, 1, record::SignedIn{Epoch{2}});
  expect_pass();
  EXPECT_EQ(check_history().counters.at("sessions_replaced_across_split"), 1);
  add_ring(40s, 3, {call, 1});
  expect_violation("no_stale_ring", "which device 10 replaced");
}

TEST_F(RegionSplit, ReplacedDeviceMustLearnWithinFiveSecondsOfTheEnd) {
  add_record(-8s, 3, record::RoleChanged{Role::supernode});
  add_record(-7s, 1, record::PrimaryChanged{3});
  add_login(30s, 10, 1, record::SignedIn{Epoch{2}});
  add_record(99'900ms, 1, record::Superseded{});
  expect_pass();
  records.back().time = 100'100ms;
  expect_violation("single_session", "its session still continues");
}

}  // namespace
}  // namespace cedarline::harness
