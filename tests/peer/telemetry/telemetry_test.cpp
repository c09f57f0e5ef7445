#include <gtest/gtest.h>

#include <set>

#include "directory/core/telemetry_collector.hpp"
#include "protocol/directory/telemetry.hpp"
#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {
namespace {

/// Longer than any delay of a report whose predecessor was acknowledged.
constexpr Duration report_timeout = 21s;

class TelemetryTest : public testing::Test, public DirectoryWorld {
 protected:
  static constexpr std::uint16_t supernode_port = 7500;

  TelemetryTest() {
    for (int index = 0; index < 4; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_peer(name, SupernodeMode::always, supernode_port);
    }
    network.run_for(30s);
    ann = &add_peer("ann", SupernodeMode::never, 5000);
    bob = &add_peer("bob", SupernodeMode::never, 5000);
    network.run_for(30s);
  }

  PeerDevice& add_peer(const std::string& user, SupernodeMode mode, std::uint16_t port) {
    const auto ip = static_cast<std::uint32_t>(0x0c000001 + (peers.size() << 16));
    CEDARLINE_CHECK(!peers.emplace_back(cluster, Address{ip, port}, mode)
                         .run_command(make_sign_in(user))
                         .error);
    return peers.back();
  }

  directory::RecentTelemetry sum_reports() {
    directory::RecentTelemetry sums;
    for (const auto& replica : cluster.replicas) {
      if (replica.directory) {
        sums += replica.directory->get_status(network.now).telemetry;
      }
    }
    return sums;
  }

  /// Returns the counts of successes, failures and unanswered calls.
  std::tuple<int, int, int> wait_for_call_counts(Duration duration = report_timeout) {
    network.run_for(duration);
    const auto sums = sum_reports();
    return {sums.success_count, sums.failure_count, sums.unanswered_count};
  }

  std::optional<ErrorCode> dial_and_hang_up(const std::string& user) {
    const Reply reply = ann->run_command({CommandKind::call, user});
    ann->run_command({.kind = CommandKind::hang_up, .call_id = reply.call_id});
    network.run_for(1s);
    return get_error_code(reply);
  }

  void partition_clients_from_supernodes() {
    network.filter = [this](const Packet& packet) {
      return packet.destination.address.port != supernode_port ||
             (packet.source != ann->host.address && packet.source != bob->host.address);
    };
  }

  /// Drops what ann sends to replicas, and appends it to `packets`.
  void intercept_reports(std::vector<Packet>& packets) {
    network.filter = [this, &packets](const Packet& packet) {
      const bool is_report =
          packet.source == ann->host.address && cluster.is_replica(packet.destination.address);
      if (is_report) {
        packets.push_back(packet);
      }
      return !is_report;
    };
  }

  std::deque<PeerDevice> peers;
  PeerDevice* ann = nullptr;
  PeerDevice* bob = nullptr;
};

TEST_F(TelemetryTest, OfflineOrUnknownCalleeIsNoFailure) {
  const std::uint64_t initial_unattached_time_ms = sum_reports().unattached_time_ms;
  EXPECT_EQ(dial_and_hang_up("bob"), std::nullopt);
  EXPECT_EQ(dial_and_hang_up("eve"), ErrorCode::unreachable);
  EXPECT_EQ(dial_and_hang_up("nobody"), ErrorCode::unknown_user);
  bob->host.node = nullptr;
  EXPECT_EQ(dial_and_hang_up("bob"), ErrorCode::unreachable);
  EXPECT_EQ(wait_for_call_counts(), std::tuple(1, 0, 2));
  EXPECT_GT(sum_reports().client_time_ms, 0);
  EXPECT_EQ(sum_reports().unattached_time_ms, initial_unattached_time_ms);
  EXPECT_EQ(wait_for_call_counts(directory::telemetry_window), std::tuple(0, 0, 0));
}

TEST_F(TelemetryTest, UnreachableSupernodesShowWithoutCallsAndFailCalls) {
  EXPECT_TRUE(ann->get_status().is_callable);
  partition_clients_from_supernodes();
  network.run_for(60s);
  EXPECT_FALSE(ann->get_status().is_callable);
  EXPECT_GT(sum_reports().unattached_time_ms, 2 * 20'000);
  EXPECT_EQ(dial_and_hang_up("bob"), ErrorCode::unreachable);
  EXPECT_EQ(wait_for_call_counts(), std::tuple(0, 1, 0));
  network.filter = nullptr;
  EXPECT_TRUE(network.run_until([&] { return ann->get_status().is_callable; }, 60s));
}

TEST_F(TelemetryTest, CalleeWithoutAPermitIsAFailure) {
  network.filter = [this](const Packet& packet) {
    return !cluster.is_replica(packet.destination.address) || packet.source == ann->host.address;
  };
  EXPECT_EQ(dial_and_hang_up("bob"), ErrorCode::unreachable);
  EXPECT_EQ(wait_for_call_counts(), std::tuple(0, 1, 0));
}

TEST_F(TelemetryTest, LateRingIsAFailure) {
  network.filter = [this, end_time = network.now + 3s](const Packet& packet) {
    return packet.destination.address != bob->host.address || network.now >= end_time;
  };
  EXPECT_EQ(dial_and_hang_up("bob"), std::nullopt);
  EXPECT_EQ(wait_for_call_counts(), std::tuple(0, 1, 0));
}

TEST_F(TelemetryTest, LateRingOfACalleeThatSignsInAfterTheDialIsNoFailure) {
  bob->host.node = nullptr;
  ann->submit_command({CommandKind::call, "bob"});
  network.run_for(3s);
  const PeerDevice& new_device = add_peer("bob", SupernodeMode::never, 5000);
  EXPECT_EQ(wait_for_call_counts(), std::tuple(0, 0, 1));
  EXPECT_TRUE(new_device.has_event(EventKind::ringing));
}

TEST_F(TelemetryTest, TimeWithoutALinkIsNotUnattachedTime) {
  network.filter = [this](const Packet& packet) { return packet.source != ann->host.address; };
  network.run_for(10min);
  ASSERT_FALSE(ann->get_status().is_callable);
  network.filter = nullptr;
  EXPECT_FALSE(network.run_until([&] { return sum_reports().unattached_time_ms > 60'000; }, 6min));
}

TEST_F(TelemetryTest, LostReportsBackOffAndKeepTheirSamples) {
  ASSERT_EQ(dial_and_hang_up("bob"), std::nullopt);
  std::vector<Packet> reports;
  intercept_reports(reports);
  network.run_for(10min);
  EXPECT_GE(reports.size(), 4);
  EXPECT_LE(reports.size(), 8);
  network.filter = nullptr;
  EXPECT_TRUE(network.run_until([&] { return sum_reports().success_count == 1; }, 6min));
}

TEST_F(TelemetryTest, CopiesOfAReportAreLimitedAndDoNotAffectCalls) {
  ASSERT_EQ(dial_and_hang_up("bob"), std::nullopt);
  std::vector<Packet> reports;
  intercept_reports(reports);
  ASSERT_TRUE(network.run_until([&] { return !reports.empty(); }, report_timeout));
  replay_packets(std::vector(6000, reports.front()));
  EXPECT_EQ(sum_reports().success_count, 1);
  EXPECT_EQ(dial_and_hang_up("bob"), std::nullopt);
}

TEST_F(TelemetryTest, SaturatedReplicaShedsReportsBeforeSignIns) {
  SessionDevice& eve = add_signed_in_device("eve");
  ASSERT_EQ(dial_and_hang_up("bob"), std::nullopt);
  network.filter = [this](Packet& packet) {
    if (cluster.is_replica(packet.destination.address)) {
      packet.destination.address = cluster.replicas[0].host.address;
    }
    return true;
  };
  directory::Directory& replica = *cluster.replicas[0].directory;
  replica.set_queue_delay(40ms);
  for (int index = 0; index < 2000; ++index) {
    eve.restart_process();
    network.run_for(40ms);
  }
  EXPECT_GT(replica.get_statistics().resume_count, 100);
  EXPECT_GT(replica.get_statistics().dropped_report_count, 0);
  EXPECT_EQ(sum_reports().success_count, 0);
  network.filter = nullptr;
  EXPECT_TRUE(network.run_until([&] { return sum_reports().success_count == 1; }, 6min));
}

TEST_F(TelemetryTest, LargePoolReducesTheSample) {
  constexpr int client_count = 60;
  add_users(500);
  for (int index = 0; index < client_count; ++index) {
    const std::string name = "client" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    add_peer(name, SupernodeMode::never, 6000);
  }
  std::set<std::uint32_t> reporting_ips;
  network.filter = [&](const Packet& packet) {
    if (packet.source.port == 6000 && cluster.is_replica(packet.destination.address)) {
      reporting_ips.insert(packet.source.ip);
    }
    return true;
  };
  const auto count_reporting_clients = [&] {
    reporting_ips.clear();
    for (int round = 0; round < 8; ++round) {
      for (SessionDevice& device : devices) {
        device.get_session().report_role(network.now, {Role::supernode},
                                         [](TimePoint, const auto&) {});
        network.run_for(20ms);
      }
    }
    return static_cast<double>(reporting_ips.size());
  };
  EXPECT_EQ(count_reporting_clients(), client_count);
  EXPECT_NEAR(count_reporting_clients(), 0.5 * client_count, 12);
}

TEST_F(TelemetryTest, ReportsNeedNoLog) {
  ASSERT_EQ(dial_and_hang_up("bob"), std::nullopt);
  for (auto& replica : cluster.replicas) {
    replica.is_isolated = true;
  }
  EXPECT_EQ(wait_for_call_counts(), std::tuple(1, 0, 0));
}

TEST_F(TelemetryTest, StatusHasTheLossAndRoundTripOfAConnectedCall) {
  const CallId call_id = ann->run_command({CommandKind::call, "bob"}).call_id;
  EXPECT_FALSE(ann->get_status().call_quality);
  ASSERT_FALSE(bob->run_command({.kind = CommandKind::answer, .call_id = call_id}).error);
  network.run_for(2s);
  const Bytes frame(audio_frame_size_max);
  for (int index = 0; index < 200; ++index) {
    network.filter = [is_lost = index % 10 == 5](const Packet& packet) {
      return !is_lost || packet.source.port != 5000 ||
             packet.datagram.size() < audio_frame_size_max;
    };
    ann->send_audio(call_id, frame);
    network.run_for(audio_frame_interval);
  }
  network.run_for(200ms);
  const CallQuality quality = bob->get_status().call_quality.value();
  EXPECT_NEAR(quality.loss_rate, 0.1, 1e-9);
  EXPECT_EQ(ann->get_status().call_quality.value().loss_rate, 0);
  // Direct, or through one relay.
  EXPECT_GE(quality.round_trip, 2 * network.one_way_delay);
  EXPECT_LE(quality.round_trip, 4 * network.one_way_delay);
}

TEST(TelemetryCollector, BoundsWhatOneReportCanClaim) {
  directory::TelemetryCollector collector;
  directory::proto::TelemetryReport report;
  report.set_period_ms(UINT32_MAX);
  report.set_unattached_ms(UINT32_MAX);
  report.add_calls()->set_outcome(call_outcome_count);
  for (std::uint32_t version = 1; version <= 1000; ++version) {
    report.set_version(version);
    collector.add_report({}, report);
  }
  const directory::RecentTelemetry expected{.client_time_ms = 60'000'000,
                                            .unattached_time_ms = 60'000'000};
  EXPECT_EQ(collector.sum_recent_reports({}), expected);
  EXPECT_EQ(collector.get_totals().client_time_ms_by_version.size(),
            directory::TelemetryTotals::version_count_max);
}

}  // namespace
}  // namespace cedarline::test
