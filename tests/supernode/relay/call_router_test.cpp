#include "peer/call/call_fixture.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

struct SignalForwardingTest : CallTest {
  SignalForwardingTest() {
    sign_in_both();
    filter = [this](const Packet& packet) {
      if (is_supernode(packet.source)) {
        sizes_by_destination[packet.destination.address].push_back(packet.datagram.size());
      }
      return true;
    };
  }

  static wire::Writer encode_signal(UserId user) {
    const Bytes payload(signal_size);
    return call::encode_datagram(
        call::RelayDatagram{.type = call::RelayType::signal, .user = user, .payload = payload});
  }

  void forward_signal(const Address& supernode, const Address& router) {
    call::RoutedSignal message;
    message.mutable_forwarded()->set_router(router.to_integer());
    message.mutable_forwarded()->set_signal(
        std::string(as_string_view(encode_signal(callee.user).get_view())));
    caller.port.send_message(network.now, caller.port.connect(network.now, supernode),
                             link::Channel::call_router, wire::serialize_message(message));
  }

  static constexpr std::size_t signal_size = 400;
  std::map<Address, std::vector<std::size_t>> sizes_by_destination;
};

TEST_F(SignalForwardingTest, ForwardsOnlyForAttachedClients) {
  forward_signal(get_supernode_address(7), get_supernode_address(3));
  network.run_for(1s);
  EXPECT_FALSE(sizes_by_destination.contains(callee.host.address));
  forward_signal(get_supernode_address(0), get_supernode_address(3));
  network.run_for(1s);
  EXPECT_EQ(sizes_by_destination[callee.host.address].size(), 1);
}

TEST_F(SignalForwardingTest, ThirdPartiesAreFewAndGetOnlyHellos) {
  for (std::uint16_t port = 1; port <= 100; ++port) {
    forward_signal(get_supernode_address(0), {50, port});
  }
  network.run_for(10s);
  EXPECT_EQ(sizes_by_destination.size(), 10);
  for (const auto& [address, sizes] : sizes_by_destination) {
    EXPECT_LT(std::ranges::max(sizes), signal_size / 4);
  }
}

}  // namespace
}  // namespace cedarline::test
