#include "link/uplink_scheduler.hpp"
#include "peer/call/call_fixture.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

struct CallRouterLoadTest : CallTest {
  CallRouterLoadTest() {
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

TEST_F(CallRouterLoadTest, CongestedRouterShedsTheSignalsOfTheMostDialledUser) {
  const Address address = get_supernode_address(3);
  caller.attach_to({address});
  network.run_for(1s);
  CallSupernode& supernode = supernodes.at(address);
  link::UplinkScheduler uplink(supernode.host, 100);
  uplink.advance_time(network.now - 50ms);
  for (int index = 0; index < 10; ++index) {
    uplink.send_in_class({{50, 1}}, Bytes(datagram_size_max), TrafficClass::call_setup);
  }
  uplink.advance_time(network.now);
  uplink.set_uplink_kbps(5000);
  supernode.context.uplink = &uplink;
  sizes_by_destination.clear();
  for (int index = 0; index < 10; ++index) {
    supernode.handle_datagram(network.now, {{50, 1}}, encode_signal(callee.user).get_view());
  }
  supernode.handle_datagram(network.now, {{50, 1}}, encode_signal(caller.user).get_view());
  supernode.context.uplink = nullptr;
  EXPECT_EQ(sizes_by_destination[callee.host.address].size(), 2);
  EXPECT_EQ(sizes_by_destination[caller.host.address].size(), 1);
}

TEST_F(CallRouterLoadTest, ForwardsOnlyForAttachedClients) {
  forward_signal(get_supernode_address(7), get_supernode_address(3));
  network.run_for(1s);
  EXPECT_FALSE(sizes_by_destination.contains(callee.host.address));
  forward_signal(get_supernode_address(0), get_supernode_address(3));
  network.run_for(1s);
  EXPECT_EQ(sizes_by_destination[callee.host.address].size(), 1);
}

TEST_F(CallRouterLoadTest, ForwardingSendsFewHostsHellosAndNoPayload) {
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
