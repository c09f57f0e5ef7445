// Views and rosters in the sizes of the largest pools. Only two supernodes of the pool run.
#include <gtest/gtest.h>

#include "supernode/index/membership.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using presence::Group;
using presence::Lease;

/// A Membership without maintenance, so it pings none of the leases that a test puts in its view.
struct ViewNode final : PresenceNode, overlay::SupernodeHost, presence::Messenger::Owner {
  ViewNode(PresenceWorld& world, const Address& address, std::uint32_t pool_size)
      : PresenceNode(world, address, "supernode" + std::to_string(address.ip)),
        pool_size(pool_size) {
    messenger.get_budget().update_rate(world.network.now, 100'000, 0);
  }

  void set_roster(Group group, std::vector<Lease> leases) {
    if (group == membership.get_own_group()) {
      leases.push_back(membership.get_own_lease());
    }
    std::ranges::sort(leases, {}, presence::get_lease_position);
    membership.replace_roster(world.network.now, group, leases);
  }
  std::vector<Lease> list_leases(Group group) const { return membership.view_.list_leases(group); }

  /// Reads the summary of `member`, as from a Check, and waits for the pings that follow.
  void poll_member(const ViewNode& member) {
    presence::pb::Check check;
    member.membership.write_summary(world.network.now, check);
    membership.handle_summary(world.network.now, member.membership.get_own_lease(),
                              member.membership.get_own_group(), check);
    world.network.run_for(2s);
  }

  std::optional<presence::pb::Response> handle_supernode_request(
      TimePoint now, const presence::Sender& sender,
      const presence::pb::Request& request) override {
    ++ping_count;
    return membership.handle_ping(now, sender.address, request);
  }
  std::optional<presence::pb::Response> handle_client_request(
      TimePoint, const link::Message&, const presence::pb::Request&) override {
    return std::nullopt;
  }
  void send_pending(TimePoint) override {}

  Address get_public_address() const override { return host.address; }
  bool is_draining() const override { return false; }
  const overlay::AttachedClient* find_client(UserId) const override { return nullptr; }
  void detach_superseded(TimePoint, const link::SessionId&) override {}
  std::vector<Address> sample_supernodes(std::size_t) override { return {}; }
  std::uint32_t get_supernode_count() const override { return pool_size; }
  TimePoint get_supernode_count_time() const override { return world.network.now; }
  void set_relay_utilization(double) override {}

  std::uint32_t pool_size;
  int ping_count = 0;
  presence::Messenger messenger{context, host.address, *this};
  presence::Membership membership{world.network.now, context, *this, messenger};
};

struct LargePoolTest : testing::Test, PresenceWorld {
  std::vector<Lease> make_leases(Group group, std::size_t count) {
    std::vector<Lease> leases;
    while (leases.size() < count) {
      if (const Lease lease = presence::make_lease({++last_ip, 4000}, 1);
          group.contains(presence::get_lease_position(lease))) {
        leases.push_back(lease);
      }
    }
    return leases;
  }

  /// Gives the group of `member` that many members in its own view.
  void fill_group(std::size_t size) { member.set_roster(group, make_leases(group, size - 1)); }

  ViewNode member{*this, {1, 4000}, 166'000};
  ViewNode poller{*this, {2, 4000}, 166'000};
  Group group = member.membership.get_own_group();
  std::uint32_t last_ip = 2;
};

TEST_F(LargePoolTest, PollerCopiesRosterOfSeveralMessagesOnce) {
  // Each roster has new members, so the pages must also erase the earlier ones.
  for (const std::size_t size : {137, 138, 162, 274, 275, 1024, 488, 2}) {
    SCOPED_TRACE(size);
    fill_group(size);
    poller.poll_member(member);
    EXPECT_EQ(poller.list_leases(group), member.list_leases(group));
    member.ping_count = 0;
    poller.poll_member(member);
    EXPECT_EQ(member.ping_count, 0);
  }
}

TEST_F(LargePoolTest, NextPageEndsNoLeaseOfAnEarlierOrLaterOne) {
  const std::vector<Lease> leases = make_leases(group, 400);
  member.set_roster(group, leases);
  poller.poll_member(member);
  // More changes than a summary lists.
  member.set_roster(group, {leases.begin() + 50, leases.end()});
  poller.poll_member(member);
  EXPECT_EQ(poller.list_leases(group), member.list_leases(group));
  EXPECT_EQ(poller.membership.get_ended_count(), 50);
}

TEST_F(LargePoolTest, ChangeOfALargeRosterTravelsInTheSummary) {
  std::vector<Lease> leases = make_leases(group, 400);
  member.set_roster(group, leases);
  poller.poll_member(member);
  leases.pop_back();
  member.set_roster(group, leases);
  member.ping_count = 0;
  poller.poll_member(member);
  EXPECT_EQ(poller.list_leases(group), member.list_leases(group));
  EXPECT_EQ(member.ping_count, 0);
}

TEST_F(LargePoolTest, RosterPastTheLimitIsTruncated) {
  fill_group(3 * presence::roster_size_max);
  poller.poll_member(member);
  // The member that has answered counts wherever its position is.
  EXPECT_NEAR(poller.list_leases(group).size(), presence::roster_size_max, 1);
  EXPECT_LE(member.ping_count, 10);
}

TEST_F(LargePoolTest, ViewHoldsMembersMaxAndNoMore) {
  ViewNode node(*this, {++last_ip, 4000}, presence::members_max);
  ASSERT_EQ(node.membership.get_depth(), presence::depth_max);
  std::vector<std::vector<Lease>> rosters(std::size_t{1} << presence::depth_max);
  for (std::size_t count = 1; count < presence::members_max; ++count) {
    const Lease lease = presence::make_lease({++last_ip, 4000}, 1);
    rosters[node.membership.get_group(presence::get_lease_position(lease)).index].push_back(lease);
  }
  for (std::uint32_t index = 0; index < rosters.size(); ++index) {
    ASSERT_LT(rosters[index].size(), presence::roster_size_max);
    node.set_roster({presence::depth_max, index}, rosters[index]);
  }
  EXPECT_EQ(node.membership.get_member_count(), presence::members_max);
  const Group first_group{presence::depth_max, 0};
  node.set_roster(first_group, make_leases(first_group, rosters[0].size() + 1));
  EXPECT_EQ(node.membership.get_member_count(), presence::members_max);
  EXPECT_TRUE(node.membership.is_live(rosters[0].front()));
}

}  // namespace
}  // namespace cedarline::test
