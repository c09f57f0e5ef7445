#include "peer/call/audio_stream.hpp"

#include <gmock/gmock.h>

#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

// journal/bugs/reordering-counts-as-loss.md#copies-for-dead-relays-open
TEST_F(CallTest, ExpectedFailureCopiesOfASearchGoToTheRelaysThatDeliveredLast) {
  peer::CallContext context{callee.context, callee, callee, callee, callee, callee, callee.port};
  peer::PathSet paths(context, {}, network.now, 100ms);
  for (std::uint32_t index = 0; index < 3; ++index) {
    peer::Path& path =
        paths.add_path(network.now, peer::PathId{3 + 2 * index}, get_supernode_address(index));
    path.receive_time = network.now - (3 - index) * 1s;
  }
  std::set<Address> destinations;
  filter = [&](const Packet& packet) {
    destinations.insert(packet.destination.address);
    return false;
  };
  const peer::CallState state(network.now, false);
  peer::AudioStream(paths, state, {}).send_frame(network.now, as_byte_view(audio_text), {});
  EXPECT_THAT(destinations,
              testing::ElementsAre(get_supernode_address(1), get_supernode_address(2)));
}

}  // namespace
}  // namespace cedarline::test
