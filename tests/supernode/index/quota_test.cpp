// One account must not take the tables and rates that the index has for all supernodes.
#include <gtest/gtest.h>

#include "supernode/index/group.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using namespace presence;

struct PresenceQuotaTest : testing::Test, PresenceNetwork {
  PresenceQuotaTest() {
    network.one_way_delay = 100us;
    config.supernode.uplink_kbps = 2000;
    add_supernodes(1);
    link_accounts("ann", "bob");
    network.run_for(1min);
  }

  /// Returns whether the request was answered and not refused.
  bool exchange_request(PresenceRequester& sender, const pb::Request& request) {
    std::optional<bool> is_accepted;
    sender.port.send_request(network.now, sender.port.connect(network.now, pool[0]), channel,
                             wire::serialize_message(request), 1ms,
                             [&](TimePoint, std::optional<ByteView> payload) {
                               const auto response = parse_response(payload);
                               is_accepted = response && !response->is_refused();
                             });
    network.run_until([&] { return is_accepted.has_value(); }, 1s);
    network.run_for(1ms);
    return is_accepted.value();
  }

  /// Subscribes to random users, and returns whether the stream is open afterwards.
  bool open_stream(PresenceRequester& sender, std::uint32_t stream_id, int user_count) {
    std::vector<UserId> users(user_count);
    std::ranges::generate(users, [this] { return UserId{random()}; });
    Subscription subscription(StreamId{stream_id}, users);
    do {
      if (!exchange_request(sender, subscription.take_request([](UserId) { return Version{}; }))) {
        return false;
      }
    } while (subscription.has_changes());
    return true;
  }

  /// Meanwhile, `send_flood` is called 10,000 times a second.
  void expect_new_users_see_each_other(const std::function<void()>& send_flood = [] {}) {
    const auto run_for = [&](Duration duration) {
      for (const TimePoint end_time = network.now + duration; network.now < end_time;) {
        send_flood();
        network.run_for(100us);
      }
    };
    run_for(3s);
    PresenceDevice& ann = add_device("ann");
    PresenceDevice& bob = add_device("bob");
    run_for(5s);
    EXPECT_EQ(ann.shown_presence["bob"], Presence::online);
    EXPECT_EQ(bob.shown_presence["ann"], Presence::online);
  }

  /// Each account has its own port on eve's IP address.
  PresenceRequester& add_account_of_eve() {
    const auto port = static_cast<std::uint16_t>(accounts_of_eve.size() + 1);
    return accounts_of_eve.emplace_back(*this, Address{eve.host.address.ip, port},
                                        "eve" + std::to_string(port));
  }

  /// Each account stays below the share at which a full table would evict it.
  void fill_table_from_one_ip(int user_count) {
    for (; user_count > 0; user_count -= 5000) {
      open_stream(add_account_of_eve(), 1, std::min(user_count, 5000));
    }
  }

  bool open_client_stream(PresenceRequester& client, int user_count) {
    client.send_request(pool[0], link::Channel::attachment_server, {});
    network.run_for(10ms);
    return open_stream(client, 1, user_count);
  }

  /// Each has the longest contact list. Returns how many were not refused.
  int attach_clients_of_one_ip(int client_count) {
    channel = link::Channel::presence_server;
    int open_count = 0;
    for (int index = 0; index < client_count; ++index) {
      open_count += open_client_stream(add_account_of_eve(), contacts_max) ? 1 : 0;
    }
    return open_count;
  }

  /// Attaches clients with ever shorter lists, until not even one more user is accepted.
  void fill_remaining_subscriptions(bool has_separate_ips = false) {
    for (int user_count = 4096; user_count > 0;) {
      network.run_for(30s);  // The subscriptions of a refused stream are erased meanwhile.
      PresenceRequester& client =
          has_separate_ips
              ? accounts_of_eve.emplace_back(*this, allocate_address(),
                                             "client" + std::to_string(accounts_of_eve.size()))
              : add_account_of_eve();
      user_count /= open_client_stream(client, user_count) ? 1 : 2;
    }
  }

  void expect_presence_beside_forged_records(std::size_t account_count) {
    Bytes batch;
    while (append_update(batch, {.version = {Epoch{1}, 2}, .ticket = eve.ticket}, {})) {
    }
    pb::Request request;
    request.set_publication(batch.data(), batch.size());
    const Bytes payload = wire::serialize_message(request);
    std::vector<PresenceRequester*> senders{&eve};
    while (senders.size() < account_count) {
      senders.push_back(&add_account_of_eve());
    }
    network.run_for(50us);  // No other message then arrives together with one of the flood.
    network.filter = [this](Packet& packet) {
      packet.extra_delay = packet.source.ip == eve.host.address.ip ? 25us : 0us;
      return true;
    };
    std::size_t message_count = 0;
    expect_new_users_see_each_other([&] {
      link::Port& port = senders[++message_count % senders.size()]->port;
      port.send_message(network.now, port.connect(network.now, pool[0]),
                        link::Channel::presence_index, payload);
    });
  }

  link::Channel channel = link::Channel::presence_index;
  std::deque<PresenceRequester> accounts_of_eve;
  PresenceRequester eve{*this, allocate_address(), "eve"};
};

TEST_F(PresenceQuotaTest, OneAccountGetsAThirdOfTheSubscriptions) {
  int open_count = 0;
  for (std::uint32_t stream_id = 1; stream_id <= 6; ++stream_id) {
    open_count += open_stream(eve, stream_id, 50'000) ? 1 : 0;
  }
  EXPECT_EQ(open_count, 2);
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, FullTableEvictsTheLargestAccount) {
  std::deque<PresenceRequester> senders;
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_TRUE(open_stream(senders.emplace_back(*this, allocate_address(), name), 1, 100'000));
  }
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, FullTableEvictsManySmallAccountsOfOneIp) {
  fill_table_from_one_ip(300'000);
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, SmallAccountsOfOneIpDoNotEvictALargerPoller) {
  PresenceRequester poller(*this, allocate_address(), "poller");
  ASSERT_TRUE(open_stream(poller, 1, 20'000));
  fill_table_from_one_ip(300'000);
  pb::Request poll;
  poll.mutable_subscribe()->set_stream_id(1);
  poll.mutable_subscribe()->set_sequence(1000);
  EXPECT_TRUE(exchange_request(poller, poll));
}

TEST_F(PresenceQuotaTest, ClientsOfOneIpAreNotRefusedWhileTheTableHasRoom) {
  EXPECT_EQ(attach_clients_of_one_ip(50), 50);
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, ClientsOfOneIpYieldAFullTable) {
  EXPECT_LE(attach_clients_of_one_ip(62), 60);
  fill_remaining_subscriptions();
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, ClientsAndPollersOfOneIpDoNotExcludeTheServerFromItsOwnMember) {
  attach_clients_of_one_ip(40);
  network.run_for(5s);
  channel = link::Channel::presence_index;
  fill_table_from_one_ip(100'000);
  expect_new_users_see_each_other();
}

// Their server would exceed its own quota at every member, and fail all of its clients.
TEST_F(PresenceQuotaTest, ClientsOfOneIpDoNotExceedTheirServersQuotaAtAMember) {
  add_supernodes(23);
  network.run_for(2min);
  EXPECT_LT(attach_clients_of_one_ip(50), 40);
  network.run_for(20s);
  add_users(8);
  for (int index = 0; index < 8; ++index) {
    link_accounts("watcher", "user" + std::to_string(index));
  }
  PresenceDevice& watcher = add_device("watcher", {0});
  for (int index = 0; index < 8; ++index) {
    EXPECT_TRUE(watcher.wait_until_shown("user" + std::to_string(index), Presence::online, 10s));
  }
}

TEST_F(PresenceQuotaTest, RefusedClientBacksOffPublishesAndShowsNoStalePresence) {
  for (int index = 0; index < 2000; ++index) {
    accounts["ann"].contacts.insert("offline" + std::to_string(index));
  }
  add_supernodes(1);
  network.run_for(1min);
  PresenceDevice& ann = add_device("ann", {1});
  PresenceDevice& bob = add_device("bob", {0});
  ASSERT_TRUE(ann.wait_until_shown("bob", Presence::online, 10s));
  // No address has enough subscriptions to be evicted.
  channel = link::Channel::presence_server;
  for (int index = 0; index < 60; ++index) {
    open_client_stream(
        accounts_of_eve.emplace_back(*this, allocate_address(), "client" + std::to_string(index)),
        contacts_max);
  }
  fill_remaining_subscriptions(/*has_separate_ips=*/true);
  supernodes[1].crash_process();
  ann.repair_attachments();
  bob.run_command({.kind = CommandKind::set_presence, .presence = Presence::busy});
  ann.run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  network.run_for(presence_lag_max);
  EXPECT_EQ(ann.shown_presence["bob"], Presence::unknown);
  EXPECT_EQ(bob.shown_presence["ann"], Presence::away);

  int datagram_count = 0;
  network.filter = [&](Packet& packet) {
    datagram_count += packet.source == ann.host.address ? 1 : 0;
    return true;
  };
  network.run_for(1min);
  EXPECT_LT(datagram_count, 20);

  for (PresenceRequester& client : accounts_of_eve) {
    supernodes[0].detach_client(client.ticket.claims.user, overlay::DetachReason::signed_out);
  }
  EXPECT_TRUE(ann.wait_until_shown("bob", Presence::busy, 35s));
}

TEST_F(PresenceQuotaTest, ClosedStreamsTakeNoRoomFromOthers) {
  network.run_for(maintenance_interval);
  for (std::uint32_t count = 1; count <= 3; ++count) {
    open_stream(eve, count << depth_max, 100'000);
  }
  PresenceRequester poller(*this, allocate_address(), "poller");
  EXPECT_TRUE(open_stream(poller, 1, 1000));
}

TEST_F(PresenceQuotaTest, ChecksOfOneAccountsStreamsDoNotTakeTheUplink) {
  for (std::uint32_t stream_id = 1; stream_id <= 1U << depth_max; ++stream_id) {
    open_stream(eve, stream_id, 0);
  }
  EXPECT_LT(supernodes[0].index.get_statistics().poller_count, 32);
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, ChecksOfOneIpsStreamsDoNotTakeTheUplink) {
  for (int index = 0; index < 128; ++index) {
    PresenceRequester& sender = add_account_of_eve();
    for (std::uint32_t stream_id = 1; stream_id <= 16; ++stream_id) {
      open_stream(sender, stream_id, 0);
    }
  }
  EXPECT_LT(supernodes[0].index.get_statistics().poller_count, 160);
  expect_new_users_see_each_other();
}

TEST_F(PresenceQuotaTest, ResponsesToOneAccountDoNotTakeTheUplink) {
  pb::Request request;
  request.set_lookup(1);
  const Bytes payload = wire::serialize_message(request);
  expect_new_users_see_each_other(
      [&] { eve.send_request(pool[0], link::Channel::presence_index, payload); });
}

TEST_F(PresenceQuotaTest, ResponsesToSeveralAccountsOfOneIpDoNotTakeTheUplink) {
  pb::Request request;
  request.set_lookup(1);
  const Bytes payload = wire::serialize_message(request);
  for (int index = 0; index < 4; ++index) {
    add_account_of_eve();
  }
  std::size_t request_count = 0;
  expect_new_users_see_each_other([&] {
    accounts_of_eve[++request_count % accounts_of_eve.size()].send_request(
        pool[0], link::Channel::presence_index, payload);
  });
}

TEST_F(PresenceQuotaTest, ForgedRecordsOfOneAccountDoNotTakeAllVerifications) {
  expect_presence_beside_forged_records(1);
}

TEST_F(PresenceQuotaTest, ForgedRecordsOfOneIpDoNotTakeAllVerifications) {
  expect_presence_beside_forged_records(64);
}

}  // namespace
}  // namespace cedarline::test
