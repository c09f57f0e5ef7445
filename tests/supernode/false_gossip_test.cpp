// One account gossips addresses at which no supernode runs.
#include <gmock/gmock.h>

#include "supernode/pool/pool_gossip.pb.h"
#include "support/attachment_network.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

using test::Machine;

constexpr std::uint32_t false_ip = 0x7f00'0003;

/// The gossip channel of a signed-in client.
struct FalseGossiper final : link::Handler {
  FalseGossiper(Machine& machine, bool claims_role)
      : port(machine.peer->links, link::Channel::pool_gossip, *this), claims_role(claims_role) {}

  Bytes encode_exchange() {
    pool::Exchange exchange;
    pool::Load load;
    load.set_has_primary_slot(true);
    load.set_uplink_kbps(16'000);
    load.set_target_count(200);
    if (claims_role) {
      *exchange.mutable_load() = load;
    }
    for (int index = 0; index < 24; ++index) {
      pool::Entry& entry = *exchange.add_entries();
      entry.set_address(Address{false_ip, next_port++}.to_integer());
      *entry.mutable_load() = load;
    }
    return wire::serialize_message(exchange);
  }

  void handle_message(TimePoint now, const link::Message& message) override {
    port.send_response(now, *message.request, encode_exchange());
  }

  /// Counts the entries of the response.
  void send_exchange(TimePoint now, const Address& supernode) {
    port.send_request(
        now, port.connect(now, supernode), link::Channel::pool_gossip, encode_exchange(), 1s,
        [this](TimePoint, std::optional<ByteView> payload) {
          const auto response = wire::parse_message<pool::Exchange>(payload.value());
          for (const pool::Entry& entry : response->entries()) {
            ++(wire::to_address(entry.address()).ip == false_ip ? false_count : real_count);
          }
        });
  }

  link::Port port;
  bool claims_role;
  std::uint16_t next_port = 1;
  int false_count = 0;
  int real_count = 0;
};

struct FalseSupernodeTest : testing::Test, test::AttachmentNetwork {
  /// Sends 20 exchanges a second to each of `targets` in turn.
  std::unique_ptr<FalseGossiper> run_false_gossip(const Machines& targets,
                                                  std::size_t exchange_count = 800) {
    auto gossiper = std::make_unique<FalseGossiper>(*add_clients(1).front(), claims_role);
    network.run_for(1s);
    for (std::size_t index = 0; index < exchange_count; ++index) {
      gossiper->send_exchange(network.now, targets[index % targets.size()]->host.address);
      network.run_for(50ms);
    }
    return gossiper;
  }

  bool claims_role = true;
};

TEST_F(FalseSupernodeTest, LargePoolPassesNoFalseAddressOn) {
  EXPECT_EQ(run_false_gossip({add_supernodes(60).front()})->false_count, 0);
}

// The directory's check of the addresses takes one role report, at each supernode that has them.
TEST_F(FalseSupernodeTest, ListedAccountGetsItsFalseAddressesIntoAViewOnlyOnce) {
  const Machine& target = *add_supernodes(60).front();
  Machine& machine = *add_clients(1).front();
  former_supernodes.insert(machine.host.address);
  FalseGossiper gossiper(machine, true);
  const auto count_false_entries = [&](Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end; network.run_for(250ms)) {
      gossiper.send_exchange(network.now, target.host.address);
    }
    return std::exchange(gossiper.false_count, 0);
  };
  network.run_for(1s);
  count_false_entries(90s);
  const int false_count = count_false_entries(5min);
  EXPECT_LT(false_count, gossiper.real_count / 50);
}

// journal/bugs/one-account-fills-pool-view.md
TEST_F(FalseSupernodeTest, ExpectedFailureListedAccountGetsNoFalseAddressIntoAView) {
  const Machine& target = *add_supernodes(60).front();
  Machine& machine = *add_clients(1).front();
  former_supernodes.insert(machine.host.address);
  FalseGossiper gossiper(machine, true);
  network.run_for(1s);
  for (const TimePoint end = network.now + 90s; network.now < end; network.run_for(250ms)) {
    gossiper.send_exchange(network.now, target.host.address);
  }
  EXPECT_EQ(gossiper.false_count, 0);
}

/// The parameter says whether the account also claims to be a supernode.
struct FalseGossipTest : FalseSupernodeTest, testing::WithParamInterface<bool> {
  FalseGossipTest() { claims_role = GetParam(); }
};

TEST_P(FalseGossipTest, SmallPoolPassesNoFalseAddressOn) {
  const auto gossiper = run_false_gossip(add_supernodes(8));
  EXPECT_EQ(gossiper->false_count, 0);
  EXPECT_GT(gossiper->real_count, 800 * 6);
}

TEST_P(FalseGossipTest, ViewOfALargePoolStaysMostlyReal) {
  const auto gossiper = run_false_gossip({add_supernodes(60).front()});
  EXPECT_GT(gossiper->real_count, 2 * gossiper->false_count);
}

TEST_P(FalseGossipTest, FalseLoadsDemoteNoSupernodeThatIsNeeded) {
  config.supernode.capacity = 10;
  add_stable_peers(20);
  add_clients(60);
  network.run_for(10min);
  const Machines supernodes = get_supernodes();
  const auto gossiper = run_false_gossip(supernodes, 6000);
  EXPECT_GE(std::ranges::count(supernodes, Role::supernode, &Machine::get_role), 9);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

INSTANTIATE_TEST_SUITE_P(ClaimsRole, FalseGossipTest, testing::Bool());

}  // namespace
}  // namespace cedarline::supernode
