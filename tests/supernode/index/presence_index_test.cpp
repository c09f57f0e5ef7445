#include <gmock/gmock.h>

#include "protocol/presence/lag_bound.hpp"
#include "supernode/index/group.hpp"
#include "support/presence_network.hpp"
#include "support/tickets.hpp"

namespace cedarline::test {
namespace {

using enum Presence;
using overlay::DetachReason;

struct PresenceIndexTest : testing::Test, PresenceNetwork {
  void set_presence_everywhere(Presence presence) {
    for (PresenceDevice& device : devices) {
      device.client.handle_command(network.now, {},
                                   {.kind = CommandKind::set_presence, .presence = presence});
    }
  }

  /// `event_count` is the number of true changes of each running contact.
  void expect_true_presence(int event_count) {
    for (PresenceDevice& device : devices) {
      for (const PresenceDevice& contact : devices) {
        if (device.is_running() && accounts[device.name].contacts.contains(contact.name)) {
          SCOPED_TRACE(device.name + " watches " + contact.name);
          ASSERT_EQ(device.shown_presence[contact.name],
                    contact.is_running() ? contact.client.get_presence() : offline);
          ASSERT_TRUE(!contact.is_running() || device.event_counts[contact.name] == event_count);
        }
      }
    }
  }

  void expect_converged_views(std::size_t group_count) {
    for (const PresenceSupernode& supernode : supernodes) {
      if (supernode.is_running()) {
        ASSERT_EQ(supernode.index.get_statistics().supernode_count, pool.size());
        ASSERT_EQ(supernode.index.get_statistics().group_count, group_count);
      }
    }
  }
};

TEST(PresenceGroupTest, GroupCountFollowsThePool) {
  for (const auto& [supernode_count, group_count] :
       {std::pair(1, 1), {16, 1}, {17, 2}, {100, 8}, {1500, 64}, {40'000, 512}}) {
    EXPECT_EQ(1 << presence::compute_depth_min(supernode_count), group_count);
  }
}

TEST_F(PresenceIndexTest, PollersLeaveTheMemberThatAllDiscoveredFirst) {
  add_supernodes(200);
  std::ranges::fill(pool, Address(pool.back()));
  network.run_for(120s);
  EXPECT_LE(supernodes.back().index.get_statistics().poller_count, 60);
}

TEST_F(PresenceIndexTest, SupernodeOfASmallPoolPollsItselfForItsOwnGroup) {
  add_supernodes(10);
  network.run_for(70s);
  for (const PresenceSupernode& supernode : supernodes) {
    EXPECT_EQ(supernode.index.get_statistics().poller_count, 1);
  }
}

TEST_F(PresenceIndexTest, PollersAndClientsLeaveASupernodeThatLosesItsUplink) {
  add_supernodes(40);
  network.run_for(20s);
  const auto busiest =
      std::ranges::max_element(supernodes, {}, [](const PresenceSupernode& supernode) {
        return supernode.index.get_statistics().poller_count;
      });
  const std::size_t index = busiest - supernodes.begin();
  PresenceDevice& ann = add_device("ann", {index, index ^ 1U});
  network.run_for(5s);
  ASSERT_GT(busiest->index.get_statistics().poller_count, 4);
  busiest->config.supernode.uplink_kbps = 40;
  network.run_for(presence::client_check_interval);
  EXPECT_EQ(busiest->index.get_statistics().poller_count, 1);  // Itself.
  EXPECT_EQ(ann.find_user("ann").value().supernodes.front(), pool[index ^ 1U]);
}

TEST_F(PresenceIndexTest, LookupSucceedsAtLongRoundTrips) {
  network.one_way_delay = 600ms;
  add_supernodes(20);
  network.run_for(40s);
  add_users(10);
  network.run_for(15s);
  for (PresenceDevice& device : devices) {
    EXPECT_EQ(device.find_user("user7").value().supernodes, devices[7].attachments);
  }
}

TEST_F(PresenceIndexTest, ReplacedSessionGoesOfflineThoughItsSuccessorNeverPublishes) {
  add_supernodes(4);
  add_users(4);
  network.run_for(10s);
  detach_everywhere(devices[0], DetachReason::superseded);
  devices[0].run_command({.kind = CommandKind::set_presence, .presence = busy});
  EXPECT_TRUE(devices[1].wait_until_shown("user0", offline, presence::handover_duration + 2s));
  EXPECT_EQ(devices[1].event_counts["user0"], 2);
}

TEST_F(PresenceIndexTest, ServerTellsItsClientOfASuccessorThatPublishedAtAnEmptyMember) {
  add_supernodes(1);
  link_accounts("ann", "bob");
  const PresenceDevice& old_device = add_device("ann", {0});
  PresenceDevice& watcher = add_device("bob", {0});
  network.run_for(30s);
  network.filter = [this](const Packet& packet) {
    return std::ranges::count(pool, packet.source) == 0 ||
           std::ranges::count(pool, packet.destination.address) == 0;
  };
  add_supernodes(1);
  PresenceDevice& new_device = add_device("ann", {1});
  new_device.run_command({.kind = CommandKind::set_presence, .presence = busy});
  network.run_for(10s);
  network.filter = nullptr;
  ASSERT_TRUE(watcher.wait_until_shown("ann", busy, presence_lag_max));
  network.run_for(100ms);
  EXPECT_TRUE(old_device.seen_sessions.contains(new_device.get_session_id()));
}

TEST_F(PresenceIndexTest, RenewedTicketReachesEveryHolderOfTheRecord) {
  add_supernodes(4);
  add_users(4);
  network.run_for(10s);
  crypto::Ticket& ticket = devices[0].directory.session.value().ticket;
  ticket = crypto::issue_tickets(*suite, suite->derive_signing_keys({1}), random,
                                 {&ticket.claims, 1}, devices[0].keys.signing)
               .front();
  devices[0].client.handle_change(network.now, overlay::Change::ticket_renewed);
  network.run_for(2s);
  presence::pb::Request request;
  request.mutable_repair()->set_first(to_underlying(ticket.claims.user));
  request.mutable_repair()->set_last(to_underlying(ticket.claims.user));
  std::string batch;
  link::Port& port = supernodes[0].port;
  port.send_request(network.now,
                    port.connect(network.now, pool[devices[0].attachments[0] == pool[1] ? 2 : 1]),
                    link::Channel::presence_index, wire::serialize_message(request), 1s,
                    [&](TimePoint, std::optional<ByteView> payload) {
                      batch = presence::parse_response(payload).value().batch();
                    });
  network.run_for(1s);
  EXPECT_EQ(presence::parse_updates(as_byte_view(batch)).value().at(0).record.ticket, ticket);
  expect_true_presence(1);
}

TEST_F(PresenceIndexTest, GroupLargerThanOneRosterMessageShowsEveryUser) {
  // 145 of 155 supernodes are in the first of 16 groups, and a roster message lists 138.
  while (supernodes.size() < 155) {
    const Address address = allocate_address();
    if (presence::Group{4, 0}.contains(presence::get_position(address)) ==
        (supernodes.size() < 145)) {
      supernodes.emplace_back(*this, address);
    }
  }
  network.run_for(40s);
  add_users(30);
  for (std::size_t index = 145; index < supernodes.size(); ++index) {
    const std::string name = "watcher" + std::to_string(index);
    link_accounts(name, "watcher" + std::to_string(index ^ 1U));
    add_device(name, {index});
  }
  network.run_for(20s);
  expect_true_presence(1);
}

TEST_F(PresenceIndexTest, OneSupernodeServesEveryone) {
  add_supernodes(1);
  add_users(8);
  network.run_for(2s);
  expect_true_presence(1);
  EXPECT_EQ(devices[0].find_user("user5").value().supernodes, devices[5].attachments);
  EXPECT_THAT(devices[0].find_user("unknown").value().supernodes, testing::IsEmpty());
}

TEST_F(PresenceIndexTest, RegroupingShowsNobodyOffline) {
  add_supernodes(3);
  add_users(30);
  for (int step = 0; step < 7; ++step) {
    add_supernodes(10);
    network.run_for(3s);
  }
  network.run_for(15s);
  expect_converged_views(8);
  set_presence_everywhere(away);
  network.run_for(4s);
  expect_true_presence(2);
  for (std::size_t index = 6; index < supernodes.size(); ++index) {
    supernodes[index].crash_process();
  }
  set_presence_everywhere(busy);
  network.run_for(5min);
  expect_converged_views(1);
  expect_true_presence(3);
}

struct PresenceStormTest : PresenceIndexTest, testing::WithParamInterface<int> {};

TEST_P(PresenceStormTest, EveryChangeArrivesAndNoReachableUserGoesOffline) {
  random = SeededRandom(GetParam());
  network.one_way_delay = 80ms;
  network.filter = [this](Packet&) { return !random.draw_bernoulli(0.01); };
  add_supernodes(40);
  network.run_for(10s);
  add_users(100);
  network.run_for(5s);
  for (std::size_t index = 0; index < 20; ++index) {
    supernodes[index].crash_process();
    devices[index * 5].host.node = devices[index * 5 + index % 2].host.node = nullptr;
    network.run_for(250ms);
  }
  repair_attachments();
  network.run_for(presence::bound::crash_detection + 10s);
  for (const PresenceDevice& device : devices) {
    if (!device.is_running()) {
      detach_everywhere(device, DetachReason::timed_out);
    }
  }
  network.run_for(4s);
  expect_true_presence(1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PresenceStormTest, testing::Range(1, 4));

TEST_F(PresenceIndexTest, EmptyGroupFallsToItsSuccessor) {
  add_supernodes(40);
  network.run_for(10s);
  add_users(40);
  network.run_for(5s);
  expect_converged_views(4);
  for (PresenceSupernode& supernode : supernodes) {
    if (presence::Group{2, 3}.contains(presence::get_position(supernode.host.address))) {
      supernode.crash_process();
    }
  }
  repair_attachments();
  set_presence_everywhere(away);
  network.run_for(20s);
  expect_true_presence(2);
  add_supernodes(15);
  network.run_for(25s);
  expect_true_presence(2);
}

TEST_F(PresenceIndexTest, RecordsLeftByASplitReachNewMembersWhenTheirGroupEmpties) {
  add_supernodes(16);
  network.run_for(10s);
  add_users(60);
  network.run_for(10s);
  add_supernodes(2);
  network.run_for(15s);
  add_supernodes(14);
  network.run_for(20s);
  ASSERT_EQ(supernodes[0].index.get_statistics().group_count, 2);
  for (PresenceSupernode& supernode : supernodes) {
    if (presence::Group{1, 1}.contains(presence::get_position(supernode.host.address))) {
      supernode.crash_process();
    }
  }
  // Clients that keep a live lease do not publish again, so only a pass can spread their records.
  const auto is_live = [&](const Address& address) {
    return std::ranges::count(pool, address) > 0;
  };
  for (PresenceDevice& device : devices) {
    if (!is_live(device.attachments.front())) {
      device.repair_attachments();
    }
  }
  network.run_for(25s);
  for (const PresenceSupernode& supernode : supernodes) {
    if (supernode.is_running()) {
      EXPECT_EQ(supernode.index.get_statistics().record_count, 60);
    }
  }
}

TEST_F(PresenceIndexTest, RestartedSupernodeDoesNotKeepItsFormerClientOnline) {
  add_supernodes(2);
  link_accounts("ann", "bob");
  PresenceDevice& ann = add_device("ann", {0});
  PresenceDevice& bob = add_device("bob", {1});
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 5s));
  bob.host.node = nullptr;
  supernodes[1].crash_process();
  supernodes.emplace_back(*this, supernodes[1].host.address);
  EXPECT_TRUE(ann.wait_until_shown("bob", offline, 30s));
  network.run_for(3min);
  EXPECT_EQ(ann.event_counts["bob"], 2);
  EXPECT_EQ(supernodes[0].index.get_statistics().record_count, 1);
}

TEST_F(PresenceIndexTest, FalseDetachmentIsRefuted) {
  add_supernodes(3);
  add_users(8);
  network.run_for(3s);
  PresenceSupernode& server = supernodes[devices[0].attachments.front().ip - 1];
  server.index.handle_client_detached(
      network.now, *server.find_client(devices[0].ticket.claims.user), DetachReason::timed_out);
  network.run_for(presence::check_delay_max + 2s);
  EXPECT_EQ(devices[1].shown_presence["user0"], online);
}

TEST_F(PresenceIndexTest, DetachmentAppliesToARecordThatArrivesLate) {
  add_supernodes(1);
  PresenceDevice& ann = add_device("ann");
  PresenceDevice& bob = add_device("bob");
  network.run_for(3s);
  bob.host.node = nullptr;
  detach_everywhere(bob, DetachReason::timed_out);
  network.run_for(presence::handover_duration + 2s);

  presence::Record record{.version = {bob.ticket.claims.epoch, 100}, .ticket = bob.ticket};
  record.body.leases[0] = presence::make_lease(pool[0], 1);
  record.signature =
      presence::sign_body(*suite, bob.keys.signing, record.get_user(), record.version, record.body);
  Bytes batch;
  presence::append_update(batch, record, {});
  presence::pb::Request request;
  request.set_publication(batch.data(), batch.size());
  PresenceRequester slow_server(*this, allocate_address(), "server");
  slow_server.send_request(pool[0], link::Channel::presence_index,
                           wire::serialize_message(request));
  network.run_for(100ms);
  ASSERT_THAT(ann.find_user("bob").value().supernodes, testing::SizeIs(1));
  network.run_for(presence::bound::publication_repair);
  EXPECT_THAT(ann.find_user("bob").value().supernodes, testing::IsEmpty());
}

TEST_F(PresenceIndexTest, RecordLostWithItsGroupIsReportedMissingAfterTheLoad) {
  add_supernodes(20);
  network.run_for(20s);
  expect_converged_views(2);
  const auto group =
      presence::Group::from_position(presence::get_position(crypto::derive_user_id("bob")), 1);
  const auto is_member = [group](const Address& address) {
    return group.contains(presence::get_position(address));
  };
  const std::size_t server = std::ranges::find_if_not(pool, is_member) - pool.begin();
  link_accounts("ann", "bob");
  PresenceDevice& ann = add_device("ann", {server});
  PresenceDevice& bob = add_device("bob", {server});
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 5s));
  bob.host.node = nullptr;
  for (const Address& address : std::vector(pool)) {
    if (is_member(address)) {
      supernodes[address.ip - 1].crash_process();
      supernodes.emplace_back(*this, address);
    }
  }
  detach_everywhere(bob, DetachReason::timed_out);
  EXPECT_TRUE(ann.wait_until_shown("bob", offline, presence_lag_max));
}

TEST_F(PresenceIndexTest, ChangeOfAttachmentsCostsWatchingClientsNoTraffic) {
  add_supernodes(4);
  link_accounts("ann", "bob");
  PresenceDevice& ann = add_device("ann", {0});
  PresenceDevice& bob = add_device("bob", {1});
  network.run_for(20s);
  int datagram_count = 0;
  network.filter = [&](Packet& packet) {
    datagram_count += packet.source == ann.host.address ? 1 : 0;  // Each update is acknowledged.
    return true;
  };
  bob.attach_to(pool[2]);
  network.run_for(presence_lag_max);
  EXPECT_EQ(datagram_count, 0);
  EXPECT_EQ(ann.find_user("bob").value().supernodes, bob.attachments);

  bob.run_command({.kind = CommandKind::set_presence, .presence = busy});
  EXPECT_TRUE(ann.wait_until_shown("bob", busy, 5s));
  bob.attach_to(pool[3]);
  network.run_for(5s);
  bob.host.node = nullptr;
  datagram_count = 0;
  detach_everywhere(bob, DetachReason::timed_out);
  EXPECT_TRUE(ann.wait_until_shown("bob", offline, 5s));
  EXPECT_EQ(datagram_count, 1);
}

TEST_F(PresenceIndexTest, PartitionedHalvesMergeAgain) {
  add_supernodes(20);
  link_accounts("ann", "bob");
  PresenceDevice& ann = add_device("ann", {0, 2, 4});
  PresenceDevice& bob = add_device("bob", {1, 3, 5});
  ASSERT_TRUE(ann.wait_until_shown("bob", online, 10s));
  network.filter = [](Packet& packet) {
    return packet.source.ip % 2 == packet.destination.address.ip % 2;
  };
  EXPECT_TRUE(ann.wait_until_shown("bob", offline, 30s));
  bob.run_command({.kind = CommandKind::set_presence, .presence = busy});
  network.run_for(40s);
  network.filter = {};
  EXPECT_TRUE(ann.wait_until_shown("bob", busy, 15s));
  EXPECT_TRUE(bob.wait_until_shown("ann", online, 5s));
  network.run_for(10s);
  expect_converged_views(2);
}

TEST_F(PresenceIndexTest, DroppingSupernodesAreBypassed) {
  add_supernodes(8);
  supernodes[0].context.drops_forwarded_traffic = true;
  supernodes[1].context.drops_forwarded_traffic = true;
  add_users(30);
  network.run_for(20s);
  expect_true_presence(1);
  for (PresenceDevice& device : devices) {
    EXPECT_EQ(device.find_user("user7").value().supernodes.size(), attachments_max);
  }
}

TEST_F(PresenceIndexTest, LookupSucceedsJustAfterMembersHaveCrashed) {
  add_supernodes(8);
  network.run_for(5s);
  add_users(30);
  network.run_for(10min);  // By then every supernode has drawn its member again.
  supernodes[0].crash_process();
  supernodes[1].crash_process();
  int found_count = 0;
  for (PresenceDevice& device : devices) {
    device.client.find_user(network.now, devices[7].ticket.claims.user,
                            [&](TimePoint, const Result<overlay::Location>& location) {
                              found_count += location && !location->supernodes.empty() ? 1 : 0;
                            });
  }
  network.run_for(1500ms);
  EXPECT_EQ(found_count, devices.size());
}

TEST_F(PresenceIndexTest, UplinkStaysWithinItsShareUnderChurn) {
  config.supernode.uplink_kbps = 150;
  add_supernodes(4);
  add_users(100);
  network.run_for(20s);
  std::size_t sent_bit_count = 0;
  network.filter = [&](Packet& packet) {
    sent_bit_count += packet.source == pool[0] ? 8 * (packet.datagram.size() + 28) : 0;
    return true;
  };
  constexpr int second_count = 30;
  for (int second = 0; second < second_count; ++second) {
    set_presence_everywhere(second % 2 == 0 ? away : busy);
    network.run_for(1s);
  }
  const double share = static_cast<double>(sent_bit_count) / second_count / 150'000;
  EXPECT_NEAR(share, 0.6, 0.03);
  network.run_for(15s);
  EXPECT_EQ(devices[1].shown_presence["user0"], busy);
}

}  // namespace
}  // namespace cedarline::test
