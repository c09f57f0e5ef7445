// What a dial sends to supernodes that do not answer.
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

using SignalBackoffTest = CallTest;

TEST_F(SignalBackoffTest, UnansweredDialSendsEachSupernodeAtMostEightInvites) {
  network.one_way_delay = 10ms;
  sign_in_both();
  std::map<Address, int> invite_counts;
  filter = [&](const Packet& packet) {
    const bool is_signal = wire::parse_header(packet.datagram)->family == wire::Family::relay;
    if (is_signal && packet.destination.protocol == Protocol::udp) {
      ++invite_counts[packet.destination.address];
    }
    return !is_signal;
  };
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  ASSERT_FALSE(invite_counts.empty());
  for (const auto& [supernode, invite_count] : invite_counts) {
    EXPECT_LE(invite_count, 8);
  }
}

}  // namespace
}  // namespace cedarline::test
