#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class SupernodePool : public HistoryFixture {
 protected:
  /// Supernodes 2 and 3 hold 10 and 0 primary clients.
  SupernodePool() {
    add_record(-8s, 2, record::RoleChanged{Role::supernode});
    add_record(-8s, 3, record::RoleChanged{Role::supernode});
    add_record(-5s, 0, record::PrimaryChanged{.supernode = 3, .is_standby = true});
    for (DeviceIndex device = 100; device < 110; ++device) {
      add_client(device);
      add_record(-5s, device, record::PrimaryChanged{2});
    }
  }

  void add_promotion(DeviceIndex device, DeviceIndex client, Duration length,
                     const Record::Body& end) {
    add_client(device);
    add_record(10s, device, record::RoleChanged{Role::supernode});
    add_record(11s, client, record::PrimaryChanged{device});
    add_record(10s + length, device, end);
  }

  /// Supernode 3 is the only victim, and returns at 20.5 s.
  void add_storm() {
    overrides = {"event.0={at = '10s', kind = 'restart', fraction = 0.1, downtime = '1s'}"};
    add_restart(20'500ms, 3);
  }
};

TEST_F(SupernodePool, LoadAndSizeComeFromTheClientsView) {
  add_record(50s, 3, record::Stopped{});
  expect_metric("supernode_load_mean", 1000.0 / 150, 150);
  expect_metric("supernode_load_max", 10, 150);
  EXPECT_EQ(check_history().metrics.at("supernode_count_min").value, 1);
}

TEST_F(SupernodePool, FrozenAndOrphanedClientsAreNotAttached) {
  add_record(10s, 100, record::FreezeChanged{true});
  add_record(20s, 2, record::Stopped{});
  const Findings findings = check_history();
  const auto series =
      std::ranges::find(findings.timeline, "attached_to_live_primary", &Series::name);
  EXPECT_EQ(series->values.at(5), 11);
  EXPECT_EQ(series->values.at(15), 10);
  EXPECT_EQ(series->values.at(25), 1);
}

TEST_F(SupernodePool, PromotionFailsIfItEndsEarlyWithClientsAndUnscripted) {
  add_promotion(20, 100, 20s, record::Stopped{StopCause::flaky});
  add_promotion(21, 101, 20s, record::RoleChanged{Role::client});
  add_promotion(22, 102, 20s, record::Stopped{StopCause::restart});
  add_promotion(23, 103, 20s, record::RoleChanged{Role::draining});
  add_promotion(24, 104, 20s, record::RoleChanged{Role::candidate});
  add_record(25s, 104, record::PrimaryChanged{2});
  expect_metric("failed_promotions_rate", 0.5, 4);
}

TEST_F(SupernodePool, OverloadExitIsReportedOrSeenInClientsLeavingASaturatedUplink) {
  add_record(5s, 3, record::OverloadExit{});
  add_record(6s, 3, record::OverloadExit{});
  add_record(10s, 2, record::SupernodeSampled{.uplink_drop_count = 50});
  expect_metric("overload_exits", 1, 2);
  for (DeviceIndex device = 100; device < 103; ++device) {
    add_record(9s, device, record::PrimaryChanged{3});
  }
  expect_metric("overload_exits", 2, 2);
}

TEST_F(SupernodePool, RecoveryWaitsForThePool) {
  expect_metric("recovery_time", 0, 0);
  add_storm();
  expect_metric("recovery_time", infinity, 1);
  add_record(60s, 1, record::RoleChanged{Role::supernode});
  expect_metric("recovery_time", 39.5, 1);
}

TEST_F(SupernodePool, RecoveryWaitsForSignInAttemptsToFall) {
  add_storm();
  add_record(20s, 1, record::RoleChanged{Role::supernode});
  for (Duration time = 21s; time < 80s; time += 100ms) {
    add_record(time, 0, record::AttemptStarted{overlay::AttemptKind::resume});
  }
  expect_metric("recovery_time", 59.5, 1);
}

using DirectoryLoad = HistoryFixture;

TEST_F(DirectoryLoad, AmplificationCountsAttemptsThatArriveOverStartsAndLogins) {
  add_record(-5s, 0, record::AttemptStarted{overlay::AttemptKind::reattach});
  add_restart(5s, 0);
  add_takeover();
  add_record(20s, 2, record::AttemptStarted{overlay::AttemptKind::reattach});
  add_record(20s, no_device, record::AttemptDatagramsSent{7});
  add_record(30s, 3, record::ImpairmentChanged{.is_cut_off = true});
  add_record(31s, 3, record::AttemptStarted{overlay::AttemptKind::reattach});
  expect_metric("directory_amplification", 1.5, 2);
  expect_metric("directory_datagrams_per_start", 3.5, 2);
  add_record(32s, 3, record::ImpairmentChanged{});
  expect_metric("directory_amplification", 2, 2);
}

using NetworkTraffic = HistoryFixture;

TEST_F(NetworkTraffic, ConvertsSamplesToRates) {
  add_record(10s, 2, record::SupernodeSampled{10'000, 125'000});
  add_record(10s, 3, record::SupernodeSampled{10'000, 375'000});
  add_record(
      10s, no_device,
      record::ProcessSampled{
          .directory_datagram_count = 500, .idle_client_ms = 20'000, .idle_client_bytes = 1250});
  expect_metric("supernode_control_kbps_mean", 200, 2);
  expect_metric("supernode_control_kbps_max", 300, 2);
  expect_metric("idle_client_kbps", 0.5, 1);
  expect_metric("directory_datagrams_per_second", 5, 1);
}

}  // namespace
}  // namespace cedarline::harness
