// What the holder of a retired key file can and cannot obtain from the directory.
#include <gtest/gtest.h>

#include "directory/core/authority.hpp"
#include "peer/session/request_key.hpp"
#include "support/directory_world.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

namespace proto = directory::proto;

class KeyRenewalTest : public testing::Test, public DirectoryWorld {
 protected:
  void retire_keys() {
    cluster.keys.generations = {directory::derive_key_generation(cluster.suite, {2})};
    cluster.config.network.directory_key = cluster.keys.generations[0].exchange_keys.public_key;
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.directory->set_keys(cluster.keys);
    }
  }

  /// Sends a request from the key of `key_seed_`, and returns the plaintext of its reply.
  Bytes send_request(const proto::PasswordRequest& request) {
    const directory::RequestKey key = peer::derive_request_key(ann_.get_context(), key_seed_);
    wire::Writer datagram = directory::encode_request(cluster.suite, key, {cluster.random()},
                                                      wire::serialize_message(request));
    const Address source{0x0c000001, 5000};
    Bytes reply;
    network.filter = [&](const Packet& packet) {
      reply = packet.destination.address == source ? packet.datagram : reply;
      return true;
    };
    network.send_packet({source,
                         {cluster.replicas[0].host.address},
                         to_bytes(datagram.pad_to(directory::envelope_size_max).get_view())});
    network.run_until([&] { return !reply.empty(); }, reply_deadline);
    network.filter = nullptr;
    directory::PlaintextBuffer buffer;
    return to_bytes(directory::decrypt_reply(cluster.suite, key.key,
                                             directory::parse_answer(reply).value(), buffer)
                        .value());
  }

  std::optional<ErrorCode> try_request(const proto::PasswordRequest& request) {
    const Bytes reply = send_request(request);
    wire::Reader reader(reply);
    const auto failure = directory::read_reply_status(reader);
    return failure ? std::optional(failure->code) : std::nullopt;
  }

  /// Replaces the challenge's tag by one, from the old keys, for a proof of zeros.
  std::optional<ErrorCode> try_sign_in_without_password(const std::string& user) {
    proto::PasswordRequest request;
    request.set_user_name(user);
    request.mutable_get_challenge();
    const Bytes reply = send_request(request);
    proto::PasswordSignIn& sign_in = *request.mutable_sign_in();
    proto::Challenge& challenge = *sign_in.mutable_challenge();
    challenge =
        wire::parse_message<proto::Response>(ByteView(reply).subspan(1)).value().challenge();
    const directory::CredentialId device{
        crypto::derive_user_id(user),
        old_authority_.derive_device_id(
            {cluster.suite.derive_exchange_keys(key_seed_).public_key})};
    *challenge.mutable_tag() = as_string_view(old_authority_.derive_challenge_tag(
        old_authority_.get_keys().generations[0], device, challenge.epoch_floor(),
        challenge.generation(),
        {static_cast<directory::ClockEra>(challenge.clock_era()),
         Duration(challenge.command_time_ns())},
        directory::derive_password_verifier(cluster.suite, {}), false));
    sign_in.set_resume_token(forged_resume_token_);
    sign_in.mutable_proof()->resize(sizeof(directory::PasswordProof));
    sign_in.mutable_device_key()->resize(sizeof(crypto::PublicKey));
    sign_in.mutable_public_keys()->resize(sizeof(directory::SessionPublicKeys));
    return try_request(request);
  }

  const directory::Authority old_authority_{cluster.suite, cluster.keys};
  SessionDevice& ann_ = add_signed_in_device("ann");
  crypto::Key key_seed_{9};
  std::uint64_t forged_resume_token_ = 0;
};

TEST_F(KeyRenewalTest, KeyFileDoesNotSignInWithoutAPassword) {
  EXPECT_NE(try_sign_in_without_password("bob"), std::nullopt);
  EXPECT_EQ(fetch_location(ann_, "bob").value().epoch, Epoch{});
  retire_keys();
  EXPECT_EQ(try_sign_in_without_password("eve"), ErrorCode::wrong_password);
}

TEST_F(KeyRenewalTest, KeyFileEnrollsNoDeviceThatOutlastsARotation) {
  forged_resume_token_ =
      directory::derive_resume_token(cluster.suite, crypto::derive_user_id("bob"),
                                     cluster.suite.derive_exchange_keys(key_seed_).public_key, 0);
  try_sign_in_without_password("bob");
  retire_keys();
  proto::PasswordRequest request;
  request.set_user_name("bob");
  request.mutable_renew()->set_device_id(
      old_authority_.derive_device_id({cluster.suite.derive_exchange_keys(key_seed_).public_key}));
  request.mutable_renew()->add_token_nonces(0);
  EXPECT_NE(try_request(request), std::nullopt);
}

TEST_F(KeyRenewalTest, SignInWhoseGrantWasLostIsNotRefusedByItsOwnCommit) {
  SessionDevice& device = add_device();
  network.one_way_delay = 100ms;
  device.start_command(make_sign_in("bob"));
  network.run_for(250ms);
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != device.host.address;
  };
  network.run_for(reply_deadline);
  ASSERT_EQ(fetch_location(ann_, "bob").value().epoch, make_epoch(1));
  cluster.keys.network_serial = 1;
  retire_keys();
  network.one_way_delay = 10ms;
  network.filter = nullptr;
  EXPECT_TRUE(device.wait_until_signed_in(90s));
}

TEST_F(KeyRenewalTest, RetiredSessionSecretIsRejectedUntilItIsRenewed) {
  retire_keys();
  EXPECT_FALSE(can_ring(ann_));
  ann_.get_session().handle_change(network.now, overlay::Change::network_changed);
  network.run_for(10s);
  EXPECT_TRUE(can_ring(ann_));
  EXPECT_EQ(ann_.changes.back(), overlay::Change::ticket_renewed);
}

TEST_F(KeyRenewalTest, RetiredKeyFileAndARecordedResumeDoNotRenewADevice) {
  const peer::DeviceRecord record = peer::DeviceStore(ann_.get_context()).get_record();
  retire_keys();
  proto::PasswordRequest request;
  request.set_user_name("ann");
  proto::Renewal& renewal = *request.mutable_renew();
  renewal.set_device_id(record.device.id);
  renewal.add_token_nonces(record.token_nonce);
  renewal.add_token_nonces(record.derive_resume_token(cluster.suite));
  *renewal.mutable_legacy_secret() = as_string_view(old_authority_.derive_legacy_device_secret(
      {crypto::derive_user_id("ann"), record.device.id}));
  EXPECT_EQ(try_request(request), ErrorCode::superseded);
  key_seed_ = record.key_seed;
  EXPECT_EQ(try_request(request), std::nullopt);
}

TEST_F(KeyRenewalTest, PasswordChangeWithAnUnknownOutcomeRevokesOnlyCopiesOfTheState) {
  SessionDevice& copy = add_device();
  copy.session_record = ann_.session_record;
  network.filter = [&](const Packet& packet) { return !cluster.is_replica(packet.source); };
  EXPECT_EQ(get_error_code(ann_.run_command({CommandKind::change_password, "", password, "new"})),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  retire_keys();
  copy.restart_process();
  EXPECT_FALSE(copy.wait_until_signed_in(reply_deadline));
  EXPECT_EQ(copy.events.back().error.code, ErrorCode::not_signed_in);
  ann_.restart_process();
  EXPECT_TRUE(ann_.wait_until_signed_in(reply_deadline));
}

TEST(RenewalDelayTest, EightMillionClientsSendAboutTenThousandRenewalsASecond) {
  constexpr int clients_per_sample = 100;
  SeededRandom random(1);
  std::map<std::int64_t, int> counts_by_minute;
  for (int index = 0; index < 8'000'000 / clients_per_sample; ++index) {
    counts_by_minute[peer::KeyRenewal::draw_delay(random, 40'000) / 1min] += clients_per_sample;
  }
  EXPECT_EQ(counts_by_minute.size(), 14);
  for (const auto& [minute, count] : counts_by_minute) {
    EXPECT_LT(count / 60, 10'500) << minute;
  }
}

}  // namespace
}  // namespace cedarline::test
