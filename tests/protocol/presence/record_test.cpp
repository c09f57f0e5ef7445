#include <gtest/gtest.h>

#include "protocol/presence/messages.hpp"

namespace cedarline::presence {
namespace {

struct PresenceRecordTest : testing::Test {
  PresenceRecordTest() {
    record.ticket.claims = {UserId{7}, record.version.epoch, {}, keys.public_key};
    record.ticket.certificate.claims.user = UserId{7};
    record.ticket.certificate.depth = crypto::certificate_depth_max;
    encrypt_presence(suite, presence_key, record.version, Presence::busy, record.body);
    record.signature = sign_body(suite, keys, record.get_user(), record.version, record.body);
  }

  bool verify_record(const Record& other) const {
    return verify_body(suite, keys.public_key, other.get_user(), other.version, other.body,
                       other.signature);
  }

  const crypto::Suite& suite = crypto::get_sodium_suite();
  crypto::SigningKeyPair keys = suite.derive_signing_keys({1});
  overlay::PresenceKey presence_key{3, {9}};
  Record record{.version = {Epoch{5}, 8}};
};

TEST_F(PresenceRecordTest, OnlyThePresenceKeyDecrypts) {
  EXPECT_EQ(decrypt_presence(suite, presence_key, record.version, record.body), Presence::busy);
  EXPECT_EQ(decrypt_presence(suite, {3, {8}}, record.version, record.body), std::nullopt);
}

TEST_F(PresenceRecordTest, EqualPresenceHasDistinctCiphertexts) {
  for (const Version version : {Version{Epoch{5}, 10}, Version{Epoch{6}, 8}}) {
    RecordBody body;
    encrypt_presence(suite, presence_key, version, Presence::busy, body);
    EXPECT_NE(body.encrypted_presence, record.body.encrypted_presence);
  }
}

TEST_F(PresenceRecordTest, InvisibleIsEncryptedAsOffline) {
  RecordBody body;
  encrypt_presence(suite, presence_key, record.version, Presence::invisible, body);
  encrypt_presence(suite, presence_key, record.version, Presence::offline, record.body);
  EXPECT_EQ(body.encrypted_presence, record.body.encrypted_presence);
}

TEST_F(PresenceRecordTest, SignatureCoversUserVersionAndBody) {
  EXPECT_TRUE(verify_record(record));
  std::vector<Record> altered(4, record);
  altered[0].ticket.claims.user = UserId{8};
  altered[1].version.revision += 2;
  altered[2].body.leases[2] = Lease{1};
  altered[3].body.encrypted_presence[0] ^= 1;
  for (const Record& other : altered) {
    EXPECT_FALSE(verify_record(other));
  }
}

TEST_F(PresenceRecordTest, UpdateOmitsWhatTheReceiverHolds) {
  record.version = record.version.to_detached();
  for (const auto& [base, expected_kind] : {std::pair(Version{Epoch{4}, 8}, UpdateKind::complete),
                                            std::pair(Version{Epoch{5}, 7}, UpdateKind::body),
                                            std::pair(Version{Epoch{5}, 8}, UpdateKind::status)}) {
    Bytes batch;
    ASSERT_TRUE(append_update(batch, record, base));
    const Update update = parse_updates(batch).value().at(0);
    EXPECT_EQ(update.kind, expected_kind);
    EXPECT_EQ(is_applicable(update, {}, Granularity::leases),
              expected_kind == UpdateKind::complete);
    if (expected_kind == UpdateKind::status) {
      continue;
    }
    Record held = record;
    held.version = base;
    const Record result = apply_update(update, &held).value();
    EXPECT_EQ(result.version, record.version);
    EXPECT_TRUE(verify_record(result));
  }
}

TEST_F(PresenceRecordTest, WatcherGetsOnlyTheCertificateOfTheTicket) {
  Bytes member_batch;
  Bytes watcher_batch;
  append_update(member_batch, record, {});
  append_update(watcher_batch, record, {}, Granularity::content);
  EXPECT_EQ(member_batch.size() - watcher_batch.size(),
            crypto::ticket_size_max - crypto::certificate_size_max);
  const Record received = parse_updates(watcher_batch).value().at(0).record;
  EXPECT_EQ(received.ticket.certificate, record.ticket.certificate);
  EXPECT_TRUE(verify_record(received));

  // The certificate is of another login.
  watcher_batch.clear();
  record.version.epoch = make_epoch(1, 5);
  append_update(watcher_batch, record, {}, Granularity::content);
  EXPECT_FALSE(parse_updates(watcher_batch));
}

TEST_F(PresenceRecordTest, TruncatedBatchIsMalformed) {
  Bytes batch;
  append_update(batch, record, {});
  for (std::size_t size = 1; size < batch.size(); ++size) {
    EXPECT_FALSE(parse_updates(ByteView(batch).first(size))) << size;
  }
}

TEST(PresenceSubscriptionTest, StreamThatTheProviderHasReopenedIsComparedAtItsSecondCheck) {
  Subscription subscription(StreamId{1}, {});
  ASSERT_TRUE(subscription.try_accept_round(5));
  EXPECT_FALSE(subscription.try_accept_round(4));
  pb::Check check;
  check.set_digest(1);
  EXPECT_FALSE(subscription.is_comparable(check));
  subscription.limit_round(check);
  EXPECT_TRUE(subscription.is_comparable(check));
}

TEST(PresenceSubscriptionTest, LongestVersionsFitInOneMessage) {
  SeededRandom random(1);
  Subscription subscription(StreamId{UINT32_MAX}, {});
  for (std::size_t index = 0; index < contacts_max; ++index) {
    subscription.mark_changed(UserId{random()});
  }
  std::size_t user_count = 0;
  while (subscription.has_changes()) {
    const pb::Request request = subscription.take_request(
        [](UserId) { return std::optional(Version{Epoch{UINT64_MAX}, UINT32_MAX}); });
    EXPECT_LE(request.ByteSizeLong(), link::payload_size_max);
    user_count += read_versions(request.subscribe().added()).size();
  }
  EXPECT_EQ(user_count, contacts_max);
}

}  // namespace
}  // namespace cedarline::presence
