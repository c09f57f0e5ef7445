#include "harness/simulator/world.hpp"

#include <gmock/gmock.h>

#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration window = 10ms;

/// Host 0 sends one datagram to each of two ports of host 1.
class PortActor final : public Actor {
 public:
  PortActor(const World& world, ActorIndex index, std::vector<std::uint16_t>& received_ports)
      : world_(world),
        received_ports_(received_ports),
        send_time_(index == 0 ? TimePoint{} : no_deadline) {}

  void handle_packet(TimePoint /*now*/, const PacketHeader& header,
                     ByteView /*datagram*/) override {
    received_ports_.push_back(header.destination.port);
  }

  void handle_timeout(TimePoint /*now*/) override {
    send_time_ = no_deadline;
    for (const std::uint16_t port : {host_message_port, listening_port}) {
      world_.send_datagram(0, {first_host_ip, listening_port}, {{first_host_ip + 1, port}}, window,
                           Bytes(8));
    }
  }

  TimePoint poll_timeout() const override { return send_time_; }

 private:
  const World& world_;
  std::vector<std::uint16_t>& received_ports_;
  TimePoint send_time_;
};

TEST(WorldTest, DatagramOfAPeerNeverArrivesAsAHostMessage) {
  const Workload workload = make_test_workload();
  Engine engine(2, window, 1);
  const World world{workload, engine};
  std::vector<std::uint16_t> received_ports;
  engine.run(
      {},
      [&](ActorIndex index) { return std::make_unique<PortActor>(world, index, received_ports); },
      [](TimePoint time) { return time < TimePoint{1s}; });
  EXPECT_THAT(received_ports, testing::ElementsAre(listening_port));
}

}  // namespace
}  // namespace cedarline::harness
