// The limits on writes hold for a client that does not wait for its replies.
#include <gtest/gtest.h>

#include "protocol/directory/password.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

namespace proto = directory::proto;

class WriteLimitTest : public testing::Test, public DirectoryWorld {
 protected:
  std::string derive_proof(std::string_view guess) const {
    const auto [input, salt] = directory::prepare_password(cluster.suite, "ann", guess, 0);
    return std::string(as_string_view(
        cluster.suite.hash_password(input, salt, cluster.config.network.password_cost)));
  }

  proto::SessionRequest make_password_change(std::uint32_t sequence, std::string_view old_password,
                                             std::string_view new_password = "new") const {
    proto::SessionRequest request;
    request.set_sequence(sequence);
    request.mutable_change_password()->set_old_proof(derive_proof(old_password));
    request.mutable_change_password()->set_new_proof(derive_proof(new_password));
    return request;
  }

  SessionDevice& add_user_with_longest_lists(const std::string& name) {
    directory::ImportedAccount account{.name = name};
    for (std::uint64_t id = 1; id <= contacts_max; ++id) {
      account.contacts.push_back(UserId{id});
    }
    account.blocked = account.contacts;
    cluster.import_account(account, password);
    return add_signed_in_device(name);
  }

  /// Sends 500 writes a second in each session for 5 s, and returns how many are applied.
  std::size_t count_applied_writes(std::deque<WireSession>& sessions) {
    const auto initial_count = cluster.replicas[0].directory->get_statistics().write_count;
    proto::SessionRequest request;
    for (std::uint32_t sequence = 1; sequence <= 2500; ++sequence) {
      request.set_sequence(sequence);
      request.set_update_profile(std::to_string(sequence));
      for (WireSession& session : sessions) {
        session.send_request(request);
      }
      network.run_for(2ms);
    }
    network.run_for(100ms);
    return cluster.replicas[0].directory->get_statistics().write_count - initial_count;
  }

  SessionDevice& device = add_signed_in_device("ann");
  WireSession session{*this, device};
};

TEST_F(WriteLimitTest, OverlappingGuessesOfTheOldPasswordAreLimited) {
  for (std::uint32_t sequence = 1; sequence <= 10; ++sequence) {
    session.send_request(make_password_change(sequence, "wrong"));
  }
  EXPECT_EQ(get_error_code(session.run_request(make_password_change(11, password))),
            ErrorCode::rate_limited);
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann")).error);
}

TEST_F(WriteLimitTest, GuessesWithOneSequenceNumberAreLimited) {
  for (int index = 0; index < 100; ++index) {
    session.send_request(make_password_change(1, std::to_string(index)));
  }
  network.run_for(1s);
  EXPECT_EQ(std::ranges::count(session.answers, ErrorCode::wrong_password,
                               [](const auto& answer) { return get_error_code(answer.second); }),
            10);
}

// The change names the present device and token, so it looks applied if the new password is right.
TEST_F(WriteLimitTest, RefusedChangeDoesNotRevealWhetherItsNewPasswordIsTheCurrentOne) {
  ASSERT_TRUE(session.run_request(make_password_change(1, password, "secret")));
  for (std::uint32_t sequence = 2; sequence <= 11; ++sequence) {
    ASSERT_FALSE(session.run_request(make_password_change(sequence, "wrong")));
  }
  const auto right_answer = session.run_request(make_password_change(12, "wrong", "secret"));
  const auto wrong_answer = session.run_request(make_password_change(13, "wrong", "other"));
  EXPECT_EQ(get_error_code(right_answer), get_error_code(wrong_answer));
}

TEST_F(WriteLimitTest, CopiesAndSuccessfulChangesAreNoGuesses) {
  for (std::uint32_t sequence = 1; sequence <= 20; ++sequence) {
    ASSERT_TRUE(session.run_request(make_password_change(sequence, password, password)));
  }
  for (int copy_count = 0; copy_count < 20; ++copy_count) {
    ASSERT_EQ(get_error_code(session.run_request(make_password_change(21, "wrong"))),
              ErrorCode::wrong_password);
  }
  EXPECT_TRUE(session.run_request(make_password_change(22, password)));
}

TEST_F(WriteLimitTest, ReplacedSessionCannotUseUpTheGuessesOfItsUser) {
  WireSession new_session(*this, add_signed_in_device("ann"));
  for (std::uint32_t sequence = 1; sequence <= 20; ++sequence) {
    ASSERT_EQ(get_error_code(session.run_request(make_password_change(sequence, "wrong"))),
              ErrorCode::superseded);
  }
  EXPECT_TRUE(new_session.run_request(make_password_change(1, password)));
}

TEST_F(WriteLimitTest, AccountWithLongListsGetsFewerWrites) {
  std::deque<WireSession> sessions;
  sessions.emplace_back(*this, add_signed_in_device("bob"));
  EXPECT_EQ(count_applied_writes(sessions), 2500);
  sessions.clear();
  sessions.emplace_back(*this, add_user_with_longest_lists("zoe"));
  EXPECT_LT(count_applied_writes(sessions), 750);
}

TEST_F(WriteLimitTest, AccountsAtOneAddressShareALimitThatSparesShortLists) {
  std::deque<WireSession> sessions;
  for (std::uint16_t index = 1; index <= 6; ++index) {
    sessions.emplace_back(*this, add_user_with_longest_lists("user" + std::to_string(index)));
    sessions.back().host.address = {session.host.address.ip, index};
  }
  sessions.emplace_back(*this, add_signed_in_device("bob"));
  sessions.back().host.address = {session.host.address.ip, 7};
  const std::size_t write_count = count_applied_writes(sessions);
  EXPECT_LT(write_count, 2500 + 1050);
  EXPECT_EQ(sessions.back().answers.size(), 2500);
}

}  // namespace
}  // namespace cedarline::test
