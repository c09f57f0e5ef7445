#include <gtest/gtest.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using presence::Record;
using presence::pb::Request;

struct PresenceForgeryTest : testing::Test, PresenceNetwork {
  PresenceForgeryTest() {
    suite = &crypto::get_sodium_suite();
    add_supernodes(1);
    link_accounts("ann", "bob");
    add_device("ann");
    add_device("bob");
    stranger.emplace(*this, allocate_address(), "eve");
    network.run_for(3s);
  }

  /// Returns two newer records of bob that the stranger has signed: one with bob's ticket, and one
  /// with an altered ticket.
  Bytes make_forged_batch() {
    Bytes batch;
    for (const Epoch epoch : {Epoch{1}, Epoch{2}}) {
      Record record{.version = {epoch, 100}, .ticket = devices[1].ticket};
      if (epoch != record.ticket.claims.epoch) {
        record.ticket.claims.epoch = epoch;
        record.ticket.claims.signing_key = stranger->keys.signing.public_key;
      }
      record.signature = presence::sign_body(*suite, stranger->keys.signing, record.get_user(),
                                             record.version, record.body);
      presence::append_update(batch, record, {});
    }
    return batch;
  }

  void send_as_attacker(const Request& request) {
    stranger->send_request(pool[0], link::Channel::presence_index,
                           wire::serialize_message(request));
    network.run_for(presence_lag_max);
  }

  std::optional<PresenceRequester> stranger;
};

TEST_F(PresenceForgeryTest, GroupRejectsForgedRecords) {
  Request request;
  request.set_gossip(std::string(as_string_view(make_forged_batch())));
  send_as_attacker(request);
  EXPECT_EQ(supernodes[0].drops.unauthenticated, 2);
  devices[1].run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  EXPECT_TRUE(devices[0].wait_until_shown("bob", Presence::away, 2s));
}

TEST_F(PresenceForgeryTest, ClientRejectsForgedRecords) {
  const UserId bob = devices[1].ticket.claims.user;
  presence::ContactBook book(devices[0].context);
  book.replace_list(network.now, {.contacts = {{"bob", {bob}}}});
  const auto updates = presence::parse_updates(make_forged_batch());
  for (const presence::Update& update : updates.value()) {
    book.handle_update(network.now, update);
  }
  EXPECT_EQ(devices[0].drops.unauthenticated, 2);
  EXPECT_EQ(book.get_held_version(bob), presence::Version{});
}

TEST_F(PresenceForgeryTest, ForgedTicketReplacesNoSession) {
  crypto::Ticket ticket = devices[1].ticket;
  ticket.claims.epoch = Epoch{2};
  wire::Writer encoded_ticket;
  crypto::write_ticket(encoded_ticket, ticket);
  Request request;
  request.set_newer_ticket(encoded_ticket.get_view().data(), encoded_ticket.size());
  supernodes[0].port.send_request(network.now, supernodes[0].find_client(ticket.claims.user)->link,
                                  link::Channel::presence_client, wire::serialize_message(request),
                                  1s, {});
  send_as_attacker(request);
  EXPECT_EQ(devices[1].drops.unauthenticated, 1);
  EXPECT_TRUE(devices[1].seen_sessions.empty());
  EXPECT_NE(supernodes[0].find_client(ticket.claims.user), nullptr);
}

TEST_F(PresenceForgeryTest, OnlyANamedSupernodeReportsADetachment) {
  Request request;
  presence::VersionListWriter(*request.mutable_detachments())
      .append_version(devices[1].ticket.claims.user, {Epoch{1}});
  send_as_attacker(request);
  EXPECT_EQ(devices[0].event_counts["bob"], 1);
}

TEST_F(PresenceForgeryTest, OnlyAMemberGossipsADetachment) {
  Bytes batch;
  const Record record{.version = presence::Version{Epoch{1}, 2}.to_detached(),
                      .ticket = devices[1].ticket};
  presence::append_update(batch, record, record.version);
  Request request;
  request.set_gossip(batch.data(), batch.size());
  send_as_attacker(request);
  EXPECT_GT(supernodes[0].drops.unauthenticated, 0);
  EXPECT_EQ(devices[0].event_counts["bob"], 1);
}

TEST_F(PresenceForgeryTest, MalformedRequestIsCounted) {
  Request request;
  request.set_gossip("truncated");
  send_as_attacker(request);
  EXPECT_GT(supernodes[0].drops.malformed, 0);
}

}  // namespace
}  // namespace cedarline::test
