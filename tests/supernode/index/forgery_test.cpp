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
    attacker.emplace(*this, allocate_address(), "eve");
    network.run_for(3s);
  }

  /// Returns two newer records of bob that the attacker has signed: one with bob's ticket, and one
  /// with an altered ticket.
  Bytes make_forged_batch() {
    Bytes batch;
    for (const Epoch epoch : {Epoch{1}, Epoch{2}}) {
      Record record{.version = {epoch, 100}, .ticket = devices[1].ticket};
      if (epoch != record.ticket.claims.epoch) {
        record.ticket.claims.epoch = epoch;
        record.ticket.certificate.claims.device_key = attacker->keys.signing.public_key;
      }
      record.signature = presence::sign_body(*suite, attacker->keys.signing, record.get_user(),
                                             record.version, record.body);
      presence::append_update(batch, record, {});
    }
    return batch;
  }

  void send_as_attacker(const Request& request) {
    attacker->send_request(pool[0], link::Channel::presence_index,
                           wire::serialize_message(request));
    network.run_for(presence_lag_max);
  }

  std::optional<PresenceRequester> attacker;
};

TEST_F(PresenceForgeryTest, GroupRejectsForgedRecords) {
  Request request;
  request.set_publication(std::string(as_string_view(make_forged_batch())));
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
  Bytes batch;
  presence::append_header(batch, presence::UpdateKind::status, devices[1].ticket.claims.user,
                          {Epoch{1}, UINT32_MAX});
  request.set_publication(batch.data(), batch.size());
  send_as_attacker(request);
  EXPECT_EQ(devices[0].event_counts["bob"], 1);
}

TEST_F(PresenceForgeryTest, OnlyAMemberBroadcastsADetachment) {
  Bytes batch;
  const Record record{.version = presence::Version{Epoch{1}, 2}.to_detached(),
                      .ticket = devices[1].ticket};
  presence::append_update(batch, record, record.version);
  Request request;
  request.set_broadcast(batch.data(), batch.size());
  send_as_attacker(request);
  EXPECT_EQ(devices[0].event_counts["bob"], 1);
}

TEST_F(PresenceForgeryTest, MalformedRequestIsCounted) {
  Request request;
  request.set_publication("truncated");
  send_as_attacker(request);
  EXPECT_GT(supernodes[0].drops.malformed, 0);
}

TEST_F(PresenceForgeryTest, ForgedRecordHidesNoLaterOne) {
  const PresenceDevice& bob = devices[1];
  const UserId user = bob.ticket.claims.user;
  const overlay::PresenceKey key{1, {7}};
  presence::ContactBook book(devices[0].context);
  book.replace_list(network.now, {.contacts = {{"bob", {user, 0, key}}}});
  const auto deliver_record = [&](std::uint32_t revision, Presence value,
                                  const crypto::SessionKeys& signer) {
    Record record{.version = {Epoch{1}, revision}, .ticket = bob.ticket};
    presence::encrypt_presence(*suite, key, record.version, value, record.body);
    record.signature =
        presence::sign_body(*suite, signer.signing, user, record.version, record.body);
    book.handle_update(network.now, {presence::UpdateKind::complete, user, record});
    return book.get_shown_presence(user);
  };
  EXPECT_EQ(deliver_record(2, Presence::away, bob.keys), Presence::away);
  // The attacker has the presence key, as any mutual contact does.
  EXPECT_EQ(deliver_record(100, Presence::away, attacker->keys), Presence::away);
  EXPECT_EQ(deliver_record(102, Presence::busy, attacker->keys), Presence::away);
  EXPECT_EQ(deliver_record(2, Presence::busy, attacker->keys), Presence::away);
  EXPECT_EQ(deliver_record(32, Presence::online, bob.keys), Presence::online);
}

/// One group, of which one member broadcasts a forged record of bob to all the others.
struct BroadcastForgeryTest : testing::TestWithParam<std::pair<Epoch, std::uint32_t>>,
                              PresenceNetwork {
  BroadcastForgeryTest() {
    add_supernodes(12);
    link_accounts("ann", "bob");
    network.run_for(10s);
    add_device("bob");
    network.run_for(2min);
    Record record{.version = {GetParam().first, GetParam().second}, .ticket = devices[0].ticket};
    record.ticket.claims.epoch = record.version.epoch;
    Bytes batch;
    presence::append_update(batch, record, {});
    Request request;
    request.set_broadcast(batch.data(), batch.size());
    link::Port& port = supernodes[0].port;
    for (const Address& address : std::span(pool).subspan(1)) {
      port.send_request(network.now, port.connect(network.now, address),
                        link::Channel::presence_index, wire::serialize_message(request), 1s, {});
    }
    network.run_for(4 * network.one_way_delay);
  }

  /// Returns how many members answer a lookup with the attachments of `device`.
  std::size_t count_members_that_locate(const PresenceDevice& device) {
    Request request;
    request.set_lookup(to_underlying(device.ticket.claims.user));
    std::size_t count = 0;
    for (const Address& address : pool) {
      attacker.port.send_request(
          network.now, attacker.port.connect(network.now, address), link::Channel::presence_index,
          wire::serialize_message(request), 1s, [&](TimePoint, std::optional<ByteView> payload) {
            const auto response = presence::parse_response(payload).value();
            count += std::cmp_equal(response.supernodes_size(), attachments_max) &&
                     Epoch{response.epoch()} == device.ticket.claims.epoch;
          });
    }
    network.run_for(2s);
    return count;
  }

  PresenceRequester attacker{*this, allocate_address(), "eve"};
};

TEST_P(BroadcastForgeryTest, ForgedRecordDisplacesNoTrueOne) {
  EXPECT_EQ(count_members_that_locate(devices[0]), pool.size());
}

TEST_P(BroadcastForgeryTest, TrueRecordOutlivesTheReplacedRecordTimeout) {
  network.run_for(2min);
  EXPECT_EQ(count_members_that_locate(devices[0]), pool.size());
}

TEST_P(BroadcastForgeryTest, ForgedRecordBlocksNoLaterRecord) {
  devices[0].run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  network.run_for(3s);
  EXPECT_EQ(count_members_that_locate(devices[0]), pool.size());
  EXPECT_TRUE(add_device("ann").wait_until_shown("bob", Presence::away, 2s));
  EXPECT_EQ(devices.back().drops.unauthenticated, 0);
}

TEST_P(BroadcastForgeryTest, ForgedRecordBlocksNoLaterSession) {
  const PresenceDevice& device = add_device("bob");
  network.run_for(3s);
  EXPECT_EQ(count_members_that_locate(device), pool.size());
}

// The versions of bob's next record and next session, and higher ones.
INSTANTIATE_TEST_SUITE_P(Versions, BroadcastForgeryTest,
                         testing::Values(std::pair(Epoch{1}, 4U), std::pair(Epoch{1}, 100U),
                                         std::pair(Epoch{2}, 2U), std::pair(Epoch{9}, 2U)));

}  // namespace
}  // namespace cedarline::test
