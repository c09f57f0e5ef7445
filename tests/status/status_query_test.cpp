#include <gmock/gmock.h>

#include "runtime/loop_thread.hpp"
#include "runtime/socket_transport.hpp"
#include "status/status_output.hpp"

namespace cedarline::status {
namespace {

TEST(StatusQuery, CombinesReplicasAndFallsBackToTcp) {
  runtime::EventLoop loop;
  overlay::NetworkConfig network;
  std::vector<std::unique_ptr<runtime::SocketTransport>> transports;
  const auto add_replica = [&](std::optional<Protocol> protocol,
                               const directory::ReplicaStatus& status) {
    auto& transport = *transports.emplace_back(std::make_unique<runtime::SocketTransport>(
        loop, runtime::TransportOptions{.address = {0x7f000001, 0}}));
    network.replicas.push_back(transport.get_local_address());
    transport.set_receiver(
        [&transport, protocol, status](TimePoint, const runtime::ReceivedDatagram& datagram) {
          const auto nonce = directory::parse_status_request(datagram.bytes);
          if (nonce && datagram.source.protocol == protocol) {
            transport.send(datagram.source, directory::encode_status_reply(*nonce, status));
          }
        });
  };
  add_replica(Protocol::udp, {.is_serving = true,
                              .supernode_count = 1,
                              .admission_rate = 100,
                              .telemetry = {3, 0, 2, 900, 0}});
  add_replica(
      Protocol::tcp_accepted,
      {.is_serving = true, .supernode_count = 4, .is_shedding = true, .admission_rate = 50});
  add_replica(Protocol::udp, {.is_serving = false,
                              .supernode_count = 9,
                              .admission_rate = 7,
                              .telemetry = {0, 1, 5, 100, 100}});
  add_replica(std::nullopt, {});
  const runtime::LoopThread thread(loop);

  const std::string text = format_status_text(query_network_status(network));
  for (const char* expected :
       {"2 of 4 serving", "unreachable", "4 supernodes", "shedding, up to 150",
        "failure rate 25.00%; 3 succeeded, 1 failed, 7 unanswered", "unattached share 10.00%"}) {
    EXPECT_THAT(text, ::testing::HasSubstr(expected));
  }
}

TEST(StatusQuery, AdvisesRecoverForAMissingReplicaOnlyInTheLastHourOfTheLeases) {
  const auto query_text = [](const directory::WitnessStatus& witnesses) {
    runtime::EventLoop loop;
    runtime::SocketTransport transport(loop, {.address = {0x7f000001, 0}});
    const directory::ReplicaStatus status{.recovery_advice = {{.replica_count = 3,
                                                               .missing_replicas = 0b100,
                                                               .unreachable_replicas = 0b100}},
                                          .witnesses = witnesses};
    transport.set_receiver([&](TimePoint, const runtime::ReceivedDatagram& datagram) {
      transport.send(datagram.source,
                     directory::encode_status_reply(
                         directory::parse_status_request(datagram.bytes).value(), status));
    });
    const runtime::LoopThread thread(loop);
    return format_status_text(
        query_network_status({.replicas = {transport.get_local_address()}}, 1min));
  };
  using ::testing::AllOf;
  using ::testing::HasSubstr;
  const auto only_waits =
      AllOf(HasSubstr("waits for replica 2"), ::testing::Not(HasSubstr("cedarline recover")));
  EXPECT_THAT(query_text({}), only_waits);
  EXPECT_THAT(query_text({.coverage_ppm = 1'000'000, .lease_remaining_s = 3600}), only_waits);
  EXPECT_THAT(
      query_text({.coverage_ppm = 1'000'000, .lease_remaining_s = 3599}),
      AllOf(HasSubstr("leases end"), HasSubstr("recover --config replica.toml --without 2")));
}

TEST(StatusOutput, FailureRateIncludesTheCallsToOrphanedClients) {
  const auto format_calls = [](const directory::RecentTelemetry& telemetry) {
    return format_status_text({.totals = {.is_serving = true, .telemetry = telemetry}});
  };
  // 40% of the clients are orphans. Of 100 calls to running clients 40 are unanswered, as are 50
  // to stopped ones.
  EXPECT_THAT(format_calls({60, 0, 90, 1'000'000, 400'000}),
              ::testing::HasSubstr("failure rate 40.00%"));
  EXPECT_THAT(format_calls({60, 0, 90, 1'000'000, 0}), ::testing::HasSubstr("failure rate 0.00%"));
  EXPECT_THAT(format_calls({0, 0, 90, 1'000'000, 1'000'000}),
              ::testing::HasSubstr("failure rate 100.00%"));
}

}  // namespace
}  // namespace cedarline::status
