#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using WitnessActivity = HistoryFixture;

TEST_F(WitnessActivity, BandwidthIsWeightedByTimeAndLeavesOutTheWarmUp) {
  add_record(5s, 0, record::WitnessSampled{10'000, 999'000, 9});
  add_record(15s, 0, record::WitnessSampled{10'000, 50'000, 2});
  add_record(45s, 1, record::WitnessSampled{30'000, 25'000, 1});
  expect_metric("witness_kbps_mean", 15, 2);
  expect_metric("witness_kbps_max", 40, 2);
  EXPECT_EQ(check_history().counters.at("witness_floor_acknowledgements"), 3);
}

TEST_F(WitnessActivity, CountsTheDialsThatOnlyWitnessesCanKeepFromAReplacedDevice) {
  add_takeover();
  add_refused_call(15s, 1, {CallId{1}, 0});
  for (std::uint8_t replica = 0; replica < 2; ++replica) {
    add_record(20s, no_device, record::DirectoryFaultChanged{replica, DirectoryFault::kill, true});
  }
  add_refused_call(30s, 1, {CallId{2}, 0});
  add_refused_call(30s, 2, {CallId{3}, 1});
  add_refused_call(30s, 3, {CallId{4}, 0});
  add_record(40s, 1, record::Superseded{});
  add_refused_call(50s, 2, {CallId{5}, 1});
  EXPECT_EQ(check_history().counters.at("stale_dials_without_directory"), 2);
}

}  // namespace
}  // namespace cedarline::harness
