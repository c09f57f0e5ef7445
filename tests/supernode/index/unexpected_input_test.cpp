// Well-formed messages of signed-in accounts that no Cedarline peer sends.
#include <gtest/gtest.h>

#include "supernode/index/watch_table.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using namespace presence;

struct UnexpectedInputTest : testing::Test, PresenceNetwork {
  std::optional<pb::Response> send_publication(const Bytes& batch) {
    pb::Request request;
    request.set_publication(batch.data(), batch.size());
    std::optional<pb::Response> response;
    sender.port.send_request(
        network.now, sender.port.connect(network.now, pool[0]), link::Channel::presence_index,
        wire::serialize_message(request), 1s,
        [&](TimePoint, std::optional<ByteView> payload) { response = parse_response(payload); });
    network.run_for(2s);
    return response;
  }

  PresenceRequester sender{*this, allocate_address(), "eve"};
};

TEST_F(UnexpectedInputTest, ResponseToManyStaleUpdatesFitsADatagram) {
  add_supernodes(1);
  network.run_for(3s);
  const UserId user = sender.ticket.claims.user;
  Record record{.version = {Epoch{1}, 1U << 30}, .ticket = sender.ticket};
  record.signature = sign_body(*suite, sender.keys.signing, user, record.version, record.body);
  Bytes batch;
  append_update(batch, record, {});
  ASSERT_TRUE(send_publication(batch));

  batch.clear();
  while (append_header(batch, UpdateKind::status, user, {Epoch{1}, 0})) {
  }
  const auto response = send_publication(batch);
  ASSERT_TRUE(response);
  EXPECT_GT(response->versions().users_size(), 0);
}

TEST_F(UnexpectedInputTest, LookupOfABlockedAccountMissesAnInvisibleUser) {
  add_supernodes(1);
  accounts["ann"].blocked_users.insert("eve");
  PresenceDevice& ann = add_device("ann");
  ann.run_command({.kind = CommandKind::set_presence, .presence = Presence::invisible});
  PresenceDevice& eve = add_device("eve");
  network.run_for(20s);
  EXPECT_TRUE(eve.find_user("ann").value().supernodes.empty());
}

TEST_F(UnexpectedInputTest, ForgedPublicationDoesNotDrawTheVersionOfAnInvisibleUser) {
  add_supernodes(1);
  PresenceDevice& ann = add_device("ann");
  ann.run_command({.kind = CommandKind::set_presence, .presence = Presence::invisible});
  network.run_for(20s);
  Bytes batch;
  append_header(batch, UpdateKind::status, crypto::derive_user_id("ann"), {Epoch{1}, 0});
  EXPECT_EQ(send_publication(batch).value().versions().users_size(), 0);
}

TEST_F(UnexpectedInputTest, NoChangeOfAnInvisibleUserReachesALookupOrASubscriber) {
  add_supernodes(4);
  accounts["eve"].contacts.insert("ann");
  PresenceDevice& ann = add_device("ann", {0, 1});
  PresenceDevice& eve = add_device("eve", {2});
  const UserId user = crypto::derive_user_id("ann");
  network.run_for(20s);
  ASSERT_FALSE(eve.client.get_cached_attachments(user).empty());
  ann.run_command({.kind = CommandKind::set_presence, .presence = Presence::invisible});
  network.run_for(3s);
  const Epoch last_visible_epoch = eve.find_user("ann").value().epoch;
  ann.host.node = nullptr;
  add_device("ann", {1, 3}, ann.state);
  for (int index = 0; index < 30; ++index) {
    EXPECT_TRUE(eve.client.get_cached_attachments(user).empty());
    const overlay::Location location = eve.find_user("ann").value();
    EXPECT_TRUE(location.supernodes.empty());
    EXPECT_LE(location.epoch, last_visible_epoch);
    network.run_for(4s);
  }
  EXPECT_EQ(eve.find_user("ann").value().epoch, Epoch{});
}

/// A mirror of which one client watches `user`.
struct WatchTableTest : testing::Test, PresenceNetwork, Messenger::Owner, Feed::Owner {
  WatchTableTest() {
    feed.handle_subscribe(network.now, SubscriberKey{1}, {.link = loopback_link, .account = user},
                          Subscription(StreamId{1}, {user})
                              .take_request([](UserId) { return Version{}; })
                              .subscribe());
  }

  std::optional<pb::Response> handle_supernode_request(TimePoint, const Sender&,
                                                       const pb::Request&) override {
    return std::nullopt;
  }
  std::optional<pb::Response> handle_client_request(TimePoint, const link::Message&,
                                                    const pb::Request&) override {
    return std::nullopt;
  }
  void send_pending(TimePoint) override {}
  void handle_user_added(TimePoint, UserId added) override { table.add_user(added); }
  Duration complete_check(TimePoint, SubscriberKey, pb::Check&) override { return 1s; }
  const RecordTable& get_records() const override { return table.get_records(); }
  bool is_absence_known(UserId) const override { return false; }

  PresenceRequester node{*this, allocate_address(), "bob"};
  UserId user = node.ticket.claims.user;
  Messenger messenger{node.context, node.host.address, *this};
  Feed feed{messenger, *this, link::Channel::presence_client, 10};
  WatchTable table{feed, nullptr};
};

TEST_F(WatchTableTest, DetachedBodyWithoutItsTicketIsRefused) {
  const Record detached{.version = {Epoch{2}, 33}};
  EXPECT_FALSE(table.handle_update({UpdateKind::body, user, detached}));
  EXPECT_EQ(table.get_held_version(user), Version{});

  const Record older{.version = {Epoch{1}, 32}, .ticket = node.ticket};
  ASSERT_TRUE(table.handle_update({UpdateKind::complete, user, older}));
  EXPECT_FALSE(table.handle_update({UpdateKind::body, user, detached}));
  EXPECT_EQ(table.get_held_version(user), older.version);
}

}  // namespace
}  // namespace cedarline::test
