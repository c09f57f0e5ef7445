// A relay-only caller among whole peers, whose supernodes are its proxies.
#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

TEST_F(WholePeerTest, RelayOnlyCallerReachesARelayThroughItsOwnSupernodes) {
  ann->make_relay_only();
  bob->make_relay_only();
  // Bob can reach only his attachments, and Ann none of them.
  const std::vector<std::string> attachments = bob->get_status().supernodes;
  network.filter = [&](const Packet& packet) {
    const bool is_to_attachment =
        std::ranges::count(attachments, to_string(packet.destination.address)) > 0;
    return cluster.is_replica(packet.destination.address) ||
           (packet.source == bob->host.address
                ? is_to_attachment
                : packet.source != ann->host.address || !is_to_attachment);
  };
  network.run_for(2min);
  ASSERT_FALSE(
      bob->run_command({.kind = CommandKind::call, .user = "ann", .call_id = CallId{1}}).error);
  ASSERT_FALSE(ann->run_command({.kind = CommandKind::answer, .call_id = CallId{1}}).error);
  network.run_for(1min);
  EXPECT_TRUE(bob->has_event(EventKind::call_connected));
  EXPECT_FALSE(bob->has_event(EventKind::call_ended));
  network.filter = nullptr;
}

}  // namespace
}  // namespace cedarline::test
