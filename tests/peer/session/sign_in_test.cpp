#include <gmock/gmock.h>

#include "directory/core/epoch_floor.hpp"
#include "directory/core/rate_limits.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

using overlay::Change;
using testing::ElementsAre;

class SignInTest : public testing::Test, public DirectoryWorld {};

TEST_F(SignInTest, CreatedAccountSignsInAndGetsVerifiableTicket) {
  SessionDevice& device = add_device();
  const Command create{.kind = CommandKind::create_account, .user = "new", .password = password};
  EXPECT_FALSE(device.run_command(create).error);
  EXPECT_EQ(get_error_code(device.run_command(create)), ErrorCode::account_exists);
  EXPECT_EQ(device.run_command(make_sign_in("new")).epoch, make_epoch(1));

  const crypto::Ticket& ticket = device.get_session().get_session()->ticket;
  EXPECT_TRUE(crypto::verify_ticket(cluster.suite, cluster.config.network.ticket_keys, ticket));
  EXPECT_EQ(ticket.claims.user, crypto::derive_user_id("new"));
  EXPECT_EQ(ticket.claims.signing_key, device.get_context().keys.signing.public_key);
  EXPECT_THAT(device.changes, ElementsAre(Change::signed_in));
  network.run_for(30s);  // The survey of the replicas ends.
  EXPECT_EQ(device.poll_timeout(), no_deadline);
}

TEST_F(SignInTest, EveryDatagramOfASignInIsTracedIncludingItsProbes) {
  SessionDevice& device = add_device();
  device.run_command({.kind = CommandKind::create_account, .user = "new", .password = password});
  std::size_t sent_count = 0;
  network.filter = [&](const Packet& packet) {
    sent_count += packet.source == device.host.address ? 1 : 0;
    return true;
  };
  ASSERT_FALSE(device.run_command(make_sign_in("new")).error);
  network.run_for(30s);
  EXPECT_EQ(device.traced_datagram_count, sent_count);
}

TEST_F(SignInTest, FinalRefusalNamesCauseAndRetryAfterAndIsNotRetried) {
  SessionDevice& device = add_device();
  const Reply reply = device.run_command(make_sign_in("ann", "wrong"));
  EXPECT_EQ(get_error_code(reply), ErrorCode::wrong_password);
  EXPECT_GT(reply.error->retry_after, 0ms);
  EXPECT_EQ(get_error_code(device.run_command(make_sign_in("nobody"))), ErrorCode::unknown_user);
  network.run_for(60s);
  EXPECT_EQ(device.attempt_count, 2);
  EXPECT_EQ(device.count_events(EventKind::sign_in_refused), 2);
}

TEST_F(SignInTest, RefusesArgumentsPastTheirLimits) {
  SessionDevice& device = add_signed_in_device("ann");
  EXPECT_EQ(get_error_code(device.run_command(make_sign_in("ann", ""))),
            ErrorCode::invalid_argument);
  const std::string long_password(password_size_max + 1, 'x');
  EXPECT_EQ(get_error_code(device.run_command(make_sign_in("ann", long_password))),
            ErrorCode::limit_exceeded);
  Command update{.kind = CommandKind::update_profile,
                 .display_name = std::string(display_name_size_max + 1, 'x')};
  EXPECT_EQ(get_error_code(device.run_command(update)), ErrorCode::limit_exceeded);
  update.display_name.pop_back();
  EXPECT_FALSE(device.run_command(update).error);
  EXPECT_EQ(device.run_command({CommandKind::get_profile}).display_name, update.display_name);
}

TEST_F(SignInTest, ResumeTakesOneRoundTripAndNoStoreRead) {
  SessionDevice& device = add_signed_in_device("ann");
  for (auto& replica : cluster.replicas) {
    replica.store.read_count = 0;
  }
  device.restart_process();
  ASSERT_TRUE(device.wait_until_signed_in(2 * network.one_way_delay + 10ms));
  EXPECT_EQ(device.get_session_id().epoch, make_epoch(1, 1));
  for (const auto& replica : cluster.replicas) {
    EXPECT_EQ(replica.store.read_count, 0);
  }
}

TEST_F(SignInTest, CommandWaitsForResumeInProgress) {
  SessionDevice& device = add_signed_in_device("ann");
  device.restart_process();
  EXPECT_TRUE(change_list(device, CommandKind::add_contact, "bob"));
}

TEST_F(SignInTest, WrongPasswordKeepsTheSessionOrItsResume) {
  SessionDevice& device = add_signed_in_device("ann");
  EXPECT_TRUE(device.run_command(make_sign_in("bob", "wrong")).error);
  EXPECT_TRUE(can_ring(device));
  device.restart_process();
  EXPECT_TRUE(device.run_command(make_sign_in("bob", "wrong")).error);
  EXPECT_TRUE(device.wait_until_signed_in(reply_deadline));
  EXPECT_EQ(device.get_session().get_user_name(), "ann");
}

TEST_F(SignInTest, QueuedWriteIsNotAppliedToAnotherUser) {
  SessionDevice& device = add_signed_in_device("ann");
  device.restart_process();
  const CommandId update =
      device.start_command({.kind = CommandKind::update_profile, .display_name = "Ann"});
  ASSERT_FALSE(device.run_command(make_sign_in("bob")).error);
  EXPECT_EQ(get_error_code(device.replies.at(update)), ErrorCode::not_signed_in);
  EXPECT_EQ(device.run_command({CommandKind::get_profile}).display_name, "");
}

TEST_F(SignInTest, SignOutRevokesTheStoredCredential) {
  SessionDevice& device = add_signed_in_device("ann");
  const std::optional<Bytes> record = device.session_record;
  EXPECT_FALSE(device.run_command({CommandKind::sign_out}).error);
  EXPECT_THAT(device.changes,
              ElementsAre(Change::signed_in, Change::session_ending, Change::signed_out));
  EXPECT_EQ(get_error_code(fetch_list(device)), ErrorCode::not_signed_in);
  device.restart_process();
  EXPECT_FALSE(device.get_session().is_signing_in());

  device.session_record = record;
  device.restart_process();
  EXPECT_FALSE(device.wait_until_signed_in(reply_deadline));
}

TEST_F(SignInTest, PasswordChangeRevokesOldPasswordAndCopiedState) {
  SessionDevice& device = add_signed_in_device("ann");
  SessionDevice& copy = add_device();
  copy.session_record = device.session_record;
  Command change{.kind = CommandKind::change_password, .password = "wrong", .new_password = "new"};
  EXPECT_EQ(get_error_code(device.run_command(change)), ErrorCode::wrong_password);
  change.password = password;
  EXPECT_FALSE(device.run_command(change).error);

  copy.restart_process();
  EXPECT_FALSE(copy.wait_until_signed_in(reply_deadline));
  device.restart_process();
  EXPECT_TRUE(device.wait_until_signed_in(reply_deadline));
  EXPECT_EQ(get_error_code(copy.run_command(make_sign_in("ann"))), ErrorCode::wrong_password);
  EXPECT_FALSE(copy.run_command(make_sign_in("ann", "new")).error);
}

TEST_F(SignInTest, DeviceKilledDuringPasswordChangeResumesWhateverTheOutcome) {
  SessionDevice& device = add_signed_in_device("ann");
  for (const bool is_delivered : {false, true}) {
    std::vector<Packet> packets;
    record_packets(device, packets, is_delivered);
    device.start_command(
        {.kind = CommandKind::change_password, .password = password, .new_password = "new"});
    network.run_for(network.one_way_delay + 15ms);
    network.filter = nullptr;
    device.restart_process();
    EXPECT_TRUE(device.wait_until_signed_in(reply_deadline));
  }
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann", "new")).error);
}

TEST_F(SignInTest, GuessingIsLimitedWithoutLockingOutTheUser) {
  SessionDevice& enrolled = add_signed_in_device("ann");
  SessionDevice& guesser = add_device();
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(get_error_code(guesser.run_command(make_sign_in("ann", "wrong"))),
              ErrorCode::wrong_password);
  }
  EXPECT_EQ(get_error_code(guesser.run_command(make_sign_in("ann"))), ErrorCode::rate_limited);
  enrolled.restart_process();
  EXPECT_TRUE(enrolled.wait_until_signed_in(1s));
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann")).error);
}

TEST(GuessLimiterTest, WrongPasswordsOfOthersAtOneAddressRefuseNoUser) {
  constexpr std::uint32_t shared_ip = 1;
  constexpr TimePoint now{1h};
  constexpr UserId user{1};
  directory::GuessLimiter limiter;
  for (std::uint64_t other_user = 2; other_user < 2000; ++other_user) {
    limiter.count_wrong_guess(now, UserId{other_user}, shared_ip);
  }
  for (int guess_count = 0; guess_count < 3; ++guess_count) {
    EXPECT_FALSE(limiter.find_retry_after(now, user, shared_ip));
    limiter.count_wrong_guess(now, user, shared_ip);
  }
  EXPECT_TRUE(limiter.find_retry_after(now + 1min, user, shared_ip));
  EXPECT_FALSE(limiter.find_retry_after(now, user, shared_ip + 1));
}

TEST_F(SignInTest, EveryFinalRefusalNamesItsCauseAndARetryAfter) {
  for (const auto& [command, code] :
       {std::pair(make_sign_in("ann", "wrong"), ErrorCode::wrong_password),
        std::pair(make_sign_in("nobody"), ErrorCode::unknown_user),
        std::pair(make_sign_in("ann", ""), ErrorCode::invalid_argument)}) {
    const Error error = add_device().run_command(command).error.value();
    EXPECT_EQ(error.code, code);
    EXPECT_GT(error.retry_after, 0s);
  }
}

TEST_F(SignInTest, SlowPasswordHashingStillMeetsTheDeadline) {
  SessionDevice& device = add_device();
  device.hashing_duration = 7s;
  EXPECT_EQ(get_error_code(device.run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  EXPECT_TRUE(device.wait_until_signed_in(10s));
  EXPECT_EQ(get_error_code(device.run_command({CommandKind::create_account, "new", password})),
            ErrorCode::unavailable);
}

TEST_F(SignInTest, ResumeIsNotSentBeforeItsCounterIsStored) {
  SessionDevice& device = add_signed_in_device("ann");
  std::vector<Packet> packets;
  record_packets(device, packets, true);
  device.is_disk_full = true;
  device.restart_process();
  EXPECT_FALSE(device.wait_until_signed_in(10s));
  EXPECT_TRUE(packets.empty());
  EXPECT_EQ(device.events.back().error.code, ErrorCode::storage_failure);
  device.is_disk_full = false;
  EXPECT_TRUE(device.wait_until_signed_in(31s));
}

TEST_F(SignInTest, TruncatedSessionRecordIsAnInputError) {
  SessionDevice& device = add_signed_in_device("ann");
  device.session_record->pop_back();
  EXPECT_THROW(device.restart_process(), InputError);
}

TEST_F(SignInTest, SessionNewerThanRestoredBackupResumesAtHigherEpoch) {
  SessionDevice& device = add_signed_in_device("ann");
  const auto backup = cluster.replicas[0].store.values;
  device.restart_process();
  ASSERT_TRUE(device.wait_until_signed_in(1s));
  for (auto& replica : cluster.replicas) {
    replica.store.values = backup;
    directory::raise_epoch_floor(replica.store, /*loss_time=*/0);
  }
  cluster.restart_replicas();
  EXPECT_FALSE(can_ring(device));
  ASSERT_TRUE(device.wait_until_signed_in(reply_deadline));
  EXPECT_GT(device.get_session_id().epoch, make_epoch(1, 1));
}

}  // namespace
}  // namespace cedarline::test
