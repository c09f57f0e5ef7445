// The load that clients put on a pool that answers late or not at all.
#include <gmock/gmock.h>

#include <set>

#include "link/messages.hpp"
#include "support/attachment_network.hpp"

namespace cedarline::peer {
namespace {

struct SilentPoolTest : testing::Test, test::AttachmentNetwork {
  static constexpr int client_count = 40;

  SilentPoolTest() {
    add_supernodes(20);
    add_stable_peers(10);
    first_client_address = add_clients(client_count).front()->host.address;
    network.run_for(2min);
  }

  /// Counts what the clients send. Until `end_time`, their datagrams are held back, or lost.
  void start_silence(TimePoint end_time, bool is_lost) {
    network.filter = [=, this](test::Packet& packet) {
      if (packet.source < first_client_address) {
        return packet.destination.address < first_client_address || network.now >= end_time;
      }
      ++datagram_count;
      if (const auto header = wire::parse_header(packet.datagram);
          header->family == wire::Family::link &&
          header->type == to_underlying(link::DatagramType::open)) {
        opened_links.emplace(packet.source, packet.destination.address);
      }
      packet.extra_delay = std::max(end_time - network.now, Duration{});
      return !is_lost || network.now >= end_time;
    };
  }

  Address first_client_address;
  int datagram_count = 0;
  std::set<std::pair<Address, Address>> opened_links;
};

TEST_F(SilentPoolTest, ClientSendsAtMost4DatagramsASecondInASilenceOf10Seconds) {
  start_silence(network.now + 10s, /*is_lost=*/true);
  network.run_for(10s);
  EXPECT_LE(datagram_count, 4 * 10 * client_count);
}

TEST_F(SilentPoolTest, ClientSendsAtMost3DatagramsASecondInALongSilenceAndThenAttachesAgain) {
  start_silence(network.now + 1min, /*is_lost=*/true);
  network.run_for(1min);
  EXPECT_LE(datagram_count, 3 * 60 * client_count);
  network.run_for(5s);
  EXPECT_EQ(count_peers_without_primary(), 0);
}

TEST_F(SilentPoolTest, PauseOfThePoolCostsAClientAtMost3Handshakes) {
  start_silence(network.now + 10s, /*is_lost=*/false);
  network.run_for(13s);
  EXPECT_LE(std::ssize(opened_links), 3 * client_count);
  EXPECT_EQ(count_peers_without_primary(), 0);
}

}  // namespace
}  // namespace cedarline::peer
