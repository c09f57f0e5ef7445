// Open bugs of the election. Steps of the set-up use CEDARLINE_CHECK, because ctest accepts no
// crash as the expected failure.
#include <set>

#include <gtest/gtest.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using test::Machine;
using test::Packet;

struct ElectionKnownIssueTest : testing::Test, test::AttachmentNetwork {
  /// Cuts `client` off from every peer that serves, and returns how many start to within 55 s.
  std::size_t count_promotions(const Machine& client) {
    const std::size_t initial_count = get_supernodes().size();
    std::set<Address> serving_addresses;
    network.filter = [&](const Packet& packet) {
      for (const Machine* machine : get_supernodes()) {
        serving_addresses.insert(machine->host.address);
      }
      return packet.source != client.host.address ||
             !serving_addresses.contains(packet.destination.address);
    };
    network.run_for(55s);
    network.filter = nullptr;
    return serving_addresses.size() - initial_count;
  }
};

// journal/bugs/unknown-candidate-count-promotes-all.md
TEST_F(ElectionKnownIssueTest, ExpectedFailureOneClientPromotesFewAfterARestartInAnOutage) {
  Machines pool = add_supernodes(6);
  std::ranges::copy(add_stable_peers(24), std::back_inserter(pool));
  network.run_for(2min);
  const Machine& client = *add_clients(1).front();
  network.run_for(1min);
  is_cut_off = [](const Address&) { return true; };
  for (Machine* machine : pool) {
    machine->start_peer();
  }
  network.run_for(35s);
  CEDARLINE_CHECK(count_peers_without_primary() == 0);
  EXPECT_LE(count_promotions(client), 4U);
}

}  // namespace
}  // namespace cedarline::supernode
