// Two groups at the depth of 30 million clients, which host all the others.
#include <gtest/gtest.h>

#include "supernode/index/index_node.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using presence::Group;
using presence::partial_replication_depth;

constexpr std::array<Group, 2> groups{
    {{partial_replication_depth, 511}, {partial_replication_depth, 1023}}};

presence::Membership& get_membership(const PresenceSupernode& supernode) {
  return supernode.index.node_->membership;
}

bool is_designated(const PresenceSupernode& supernode) {
  return presence::is_designated_holder(get_membership(supernode).get_own_lease());
}

struct PartialReplicationTest : testing::Test, PresenceNetwork {
  PartialReplicationTest() {
    for (const Group group : groups) {
      for (int index = 0; index < 10; ++index) {
        add_member(group, index % 2 == 0);
      }
    }
    network.run_for(20s);
    add_users(12);
    network.run_for(20s);
  }

  /// The pool is too small for its depth, which therefore must be kept from falling.
  static void fix_depth(PresenceSupernode& supernode, std::uint32_t depth) {
    get_membership(supernode).view_.set_depth(depth);
    get_membership(supernode).depth_supported_time_ = TimePoint{1000h};
  }

  PresenceSupernode& add_member(Group group, bool should_be_designated) {
    while (true) {
      if (const Address address = allocate_address();
          group.contains(presence::get_position(address))) {
        PresenceSupernode& supernode = supernodes.emplace_back(*this, address);
        if (is_designated(supernode) == should_be_designated) {
          fix_depth(supernode, group.depth);
          return supernode;
        }
        supernode.crash_process();
      }
    }
  }

  std::vector<PresenceSupernode*> list_running(bool should_be_designated) {
    std::vector<PresenceSupernode*> running;
    for (PresenceSupernode& supernode : supernodes) {
      if (supernode.is_running() && is_designated(supernode) == should_be_designated) {
        running.push_back(&supernode);
      }
    }
    return running;
  }

  void change_presence(Presence presence) {
    for (PresenceDevice& device : devices) {
      device.client.handle_command(network.now, {},
                                   {.kind = CommandKind::set_presence, .presence = presence});
    }
  }

  /// `event_count` is the number of true changes of each contact, so none was shown offline.
  void expect_shown(Presence presence, int event_count) {
    for (PresenceDevice& device : devices) {
      for (const std::string& contact : accounts[device.name].contacts) {
        SCOPED_TRACE(device.name + " watches " + contact);
        EXPECT_EQ(device.shown_presence[contact], presence);
        EXPECT_EQ(device.event_counts[contact], event_count);
      }
    }
  }

  void expect_complete_views() {
    for (const PresenceSupernode& supernode : supernodes) {
      if (supernode.is_running()) {
        EXPECT_EQ(supernode.index.get_statistics().supernode_count, pool.size());
      }
    }
  }
};

TEST_F(PartialReplicationTest, OnlyHoldersStoreRecordsAndServePollers) {
  network.run_for(30s);
  change_presence(Presence::busy);
  network.run_for(5s);
  expect_shown(Presence::busy, 2);
  expect_complete_views();
  std::size_t record_count = 0;
  for (const PresenceSupernode* holder : list_running(true)) {
    record_count += holder->index.get_statistics().record_count;
  }
  EXPECT_EQ(record_count, 5 * devices.size());
  for (const PresenceSupernode* member : list_running(false)) {
    EXPECT_EQ(member->index.get_statistics().record_count, 0);
    EXPECT_EQ(member->index.get_statistics().poller_count, 0);
  }
  for (PresenceDevice& device : devices) {
    EXPECT_EQ(device.find_user("user5").value().supernodes, devices[5].attachments);
  }
}

TEST_F(PartialReplicationTest, EveryViewFollowsJoinsAndCrashesOfBothKindsOfMember) {
  add_member(groups[0], true);
  add_member(groups[0], false);
  list_running(true).front()->crash_process();
  list_running(false).front()->crash_process();
  repair_attachments();
  network.run_for(30s);
  expect_complete_views();
  change_presence(Presence::away);
  network.run_for(5s);
  expect_shown(Presence::away, 2);
}

TEST_F(PartialReplicationTest, HoldersReadmitAMemberThatWasCutOff) {
  const Address address = list_running(false).front()->host.address;
  // The pool gossip would name it too.
  std::erase(pool, address);
  network.filter = [&](const Packet& packet) { return packet.source != address; };
  ASSERT_TRUE(network.run_until(
      [&] {
        return std::ranges::none_of(list_running(true), [&](const PresenceSupernode* holder) {
          return get_membership(*holder).get_own_group() == groups[0] &&
                 get_membership(*holder).is_member(address);
        });
      },
      15s));
  network.filter = nullptr;
  network.run_for(presence::ping_interval + 1s);
  for (const PresenceSupernode* holder : list_running(true)) {
    EXPECT_TRUE(get_membership(*holder).get_own_group() != groups[0] ||
                get_membership(*holder).is_member(address));
  }
}

TEST_F(PartialReplicationTest, OtherMembersTakeOverWhenEveryHolderHasCrashed) {
  for (PresenceSupernode* holder : list_running(true)) {
    holder->crash_process();
  }
  repair_attachments();
  change_presence(Presence::away);
  network.run_for(presence_lag_max);
  for (PresenceDevice& device : devices) {
    for (const std::string& contact : accounts[device.name].contacts) {
      EXPECT_EQ(device.shown_presence[contact], Presence::away) << device.name << " " << contact;
    }
  }
}

TEST_F(PartialReplicationTest, CrossingTheDepthShowsNobodyOffline) {
  for (const std::uint32_t depth : {partial_replication_depth - 1, partial_replication_depth}) {
    // So small a pool would follow a Check that is still in transit to the lower depth.
    network.filter = [](const Packet&) { return false; };
    network.run_for(network.one_way_delay);
    for (PresenceSupernode& supernode : supernodes) {
      get_membership(supernode).reported_depth_.reset();
      fix_depth(supernode, depth);
    }
    network.filter = nullptr;
    network.run_for(45s);
    expect_shown(Presence::online, 1);
    for (const PresenceSupernode* member : list_running(false)) {
      EXPECT_EQ(member->index.get_statistics().record_count > 0, depth < partial_replication_depth);
    }
  }
}

}  // namespace
}  // namespace cedarline::test
