// The rosters of 30 million online users, whose members do not run.
#include <gtest/gtest.h>

#include "protocol/witness/publication.hpp"
#include "support/witness_network.hpp"

namespace cedarline::test {
namespace {

constexpr std::size_t shard_count = 512;
constexpr std::uint32_t supernode_count = 166'000;

struct ManyShardsTest : testing::Test, WitnessNetwork {
  ManyShardsTest() : WitnessNetwork(0) {
    for (std::size_t index = 0; index < shard_count; ++index) {
      publish_roster(index);
    }
  }

  crypto::SigningKeyPair get_member_keys(std::size_t number) const {
    return suite.derive_signing_keys(
        {9, static_cast<std::uint8_t>(number), static_cast<std::uint8_t>(number >> 8)});
  }

  void publish_roster(std::uint64_t shard_index) {
    constexpr std::uint64_t width = UINT64_MAX / shard_count + 1;
    witness::Roster roster{
        .id = {0, ++position},
        .range = {UserId{shard_index * width}, UserId{shard_index * width + (width - 1)}}};
    for (std::size_t index = 0; index < witness::roster_size; ++index) {
      const auto keys = get_member_keys(shard_index * witness::roster_size + index);
      roster.members.at(index) = {witness::compute_member_id(suite, keys.public_key),
                                  {0x15000001, 9}};
    }
    published.add_roster(witness::sign_roster(suite, directory_keys, roster));
  }

  void report_digest(WitnessNode& supernode, std::uint32_t pool_size) {
    supernode.witness_host->handle_sample(
        network.now, {.supernode_count = pool_size, .roster_digest = published.get_digest()});
  }

  bool has_stored_rosters(WitnessNode& node) const {
    return supernode::RosterCache(*node.context).get_rosters().get_digest() ==
           published.get_digest();
  }
};

TEST_F(ManyShardsTest, GossipFillsAnEmptyCache) {
  report_digest(*supernodes[0], 1);
  network.run_for(5min);
  for (WitnessNode* supernode : supernodes) {
    EXPECT_TRUE(has_stored_rosters(*supernode));
  }
}

TEST_F(ManyShardsTest, DirectoryServes500FetchesASecond) {
  constexpr int sample_size = 200;
  constexpr Duration duration = 30s;
  for (int count = 0; count < sample_size; ++count) {
    WitnessNode& supernode = add_node();
    supernode.witness_host->set_serving(supernode.is_serving = true);
    report_digest(supernode, supernode_count);
  }
  std::set<Address> fetchers;
  network.filter = [&](const Packet& packet) {
    if (packet.destination.address == replica.address) {
      fetchers.insert(packet.source);
    }
    return false;
  };
  network.run_for(duration);
  const double fetch_rate =
      static_cast<double>(fetchers.size()) * supernode_count / sample_size / to_seconds(duration);
  EXPECT_NEAR(fetch_rate, 500, 350);
}

TEST_F(ManyShardsTest, FrequentChangesRewriteTheRecordRarely) {
  WitnessNode& supernode = *supernodes[0];
  supernode.attachments.clear();
  int write_count = 0;
  for (std::size_t index = 0; index < 300; ++index) {
    const Bytes record = supernode.records[overlay::StateKey::rosters];
    publish_roster(index);
    report_digest(supernode, 1);
    network.run_for(1s);
    write_count += index >= 100 && record != supernode.records[overlay::StateKey::rosters] ? 1 : 0;
  }
  EXPECT_LE(write_count, 3);
  report_digest(supernode, 1);
  network.run_for(2min);
  EXPECT_TRUE(has_stored_rosters(supernode));
}

TEST_F(ManyShardsTest, OneAddressChangeAmongThousandsSpreadsInAFewExchanges) {
  supernode::RosterCache source(*add_node().context);
  supernode::RosterCache sink(*add_node().context);
  for (const auto& roster : published.list_rosters()) {
    source.add_roster(*roster);
    sink.add_roster(*roster);
  }
  const auto make_change = [&](std::size_t number) {
    return witness::sign_address_change(suite, get_member_keys(number), 1, {0x15000002, 9});
  };
  constexpr std::size_t known_count = 2000;
  for (std::size_t number = 0; number < known_count; ++number) {
    ASSERT_TRUE(source.add_change(make_change(number)) && sink.add_change(make_change(number)));
  }
  constexpr int new_count = 20;
  int exchange_count = 0;
  for (std::size_t number = known_count; number < known_count + new_count; ++number) {
    source.add_change(make_change(number));
    for (; source.compute_change_digest() != sink.compute_change_digest(); ++exchange_count) {
      // An exchange covers a seventh of the fingerprints.
      ASSERT_LT(exchange_count, 15 * new_count);
      const Bytes changes = source.encode_missing_changes(sink.encode_change_fingerprints());
      wire::Reader reader(changes);
      while (const auto change = witness::read_address_change(reader)) {
        sink.add_change(*change);
      }
    }
  }
}

TEST(RosterPublicationTest, OnlyALargePoolDelaysTheRetirement) {
  EXPECT_EQ(witness::compute_publication_time(5000), 10s);
  EXPECT_EQ(witness::compute_publication_time(20'000), 40s);
  EXPECT_EQ(witness::compute_publication_time(supernode_count), 90s);
}

}  // namespace
}  // namespace cedarline::test
