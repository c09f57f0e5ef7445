// A signed-in peer names a third party's address in requests for a dial-back.
#include <gtest/gtest.h>

#include "supernode/election/reachability.pb.h"
#include "support/attachment_network.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

constexpr Address third_party_address{0xc0000201, 9};

struct ReflectionTest : testing::Test, test::AttachmentNetwork, link::Handler {
  void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
};

TEST_F(ReflectionTest, DialBackSendsAThirdPartyNoMoreBytesThanItsRequest) {
  const Address supernode = add_machines(1, overlay::SupernodeMode::always).front()->host.address;
  test::Machine& sender = *add_clients(1).front();
  network.run_for(1s);
  link::Port port(sender.peer->links, link::Channel::reachability, *this);
  std::size_t reflected_size = 0;
  network.filter = [&](const test::Packet& packet) {
    reflected_size +=
        packet.destination.address == third_party_address ? packet.datagram.size() : 0;
    return true;
  };
  std::array<reachability::DialBackRequest, 3> requests;
  requests[0].set_target(third_party_address.to_integer());
  requests[1].set_dialer(third_party_address.to_integer());
  requests[2] = requests[1];
  requests[2].mutable_padding()->resize(reachability::DialBackRequest::PADDING_SIZE);
  for (reachability::DialBackRequest& request : requests) {
    request.set_nonce(1);
    const Bytes payload = wire::serialize_message(request);
    reflected_size = 0;
    port.send_request(network.now, port.connect(network.now, supernode),
                      link::Channel::reachability, payload, 1s, {});
    network.run_for(2 * link_idle_timeout);
    EXPECT_LE(reflected_size, payload.size());
  }
  EXPECT_GT(reflected_size, 0);
}

}  // namespace
}  // namespace cedarline::supernode
