#include "directory/admin/admin_world.hpp"
#include "directory/admin/identity_service.hpp"

namespace cedarline::test {
namespace {

constexpr auto invalid_token = ErrorCode::invalid_token;

struct TokenTest : AdminWorld {
  TokenTest() {
    cluster.verify_identity_token = directory::verify_identity_token;
    Operation operation;
    *operation.mutable_add_identity_key() = service.describe_key();
    EXPECT_TRUE(admin.run_operation(operation));
  }

  std::string sign_token(const std::string& user, std::size_t padding_size = 0) {
    nlohmann::json claims = service.make_claims(user, cluster.get_unix_time());
    claims["padding"] = std::string(padding_size, 'x');
    return service.sign_token(claims);
  }

  IdentityService service;
};

TEST_F(TokenTest, ResetReplacesThePasswordAndEndsTheSession) {
  SessionDevice& ann = add_signed_in_device("ann");
  const std::string token = issue_token("ann");
  const TimePoint permit_expiry = request_permit(ann, ann.get_session_id()).value().expiry;
  ASSERT_EQ(run_command(make_reset("ann", " " + token + "\r\n")), std::nullopt);
  EXPECT_GE(network.now, permit_expiry);
  EXPECT_FALSE(can_ring(ann));
  cluster.restart_replicas();
  EXPECT_EQ(run_command(make_reset("ann", token)), invalid_token);
  EXPECT_EQ(run_command(make_token_sign_in("ann", token)), invalid_token);
  EXPECT_EQ(run_command(make_sign_in("ann")), ErrorCode::wrong_password);
  EXPECT_EQ(run_command(make_sign_in("ann", "new")), std::nullopt);
}

TEST_F(TokenTest, RefusesAMissingWrongReplacedExpiredOrRevokedToken) {
  EXPECT_EQ(run_command(make_reset("ann", " ")), ErrorCode::invalid_argument);
  EXPECT_EQ(run_command(make_reset("ann", "guess")), invalid_token);
  EXPECT_EQ(run_command(make_reset("nobody", "guess")), invalid_token);
  EXPECT_EQ(run_command(make_token_sign_in("nobody", "guess")), invalid_token);
  EXPECT_EQ(run_command(make_reset("ann", issue_token("bob"))), invalid_token);

  const std::string replaced = issue_token("ann");
  const std::string expiring = issue_token("ann", 10s);
  EXPECT_EQ(run_command(make_reset("ann", replaced)), invalid_token);
  network.run_for(10s);
  EXPECT_EQ(run_command(make_reset("ann", expiring)), invalid_token);

  const std::string revoked = issue_token("ann");
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  EXPECT_EQ(run_command(make_reset("ann", revoked)), invalid_token);
  EXPECT_EQ(run_command(make_sign_in("ann")), std::nullopt);
}

TEST_F(TokenTest, WrongPasswordsDelayOnlyPasswordSignIns) {
  SessionDevice& device = add_device();
  const auto find_error = [&](const Command& command) {
    const std::optional<Error> error = device.run_command(command).error;
    return error ? std::optional(error->code) : std::nullopt;
  };
  for (int index = 0; index < 20; ++index) {
    find_error(make_sign_in("ann", "guess " + std::to_string(index)));
  }
  ASSERT_EQ(find_error(make_sign_in("ann")), ErrorCode::rate_limited);
  EXPECT_EQ(find_error(make_token_sign_in("ann", sign_token("ann"))), std::nullopt);
  EXPECT_EQ(find_error(make_token_sign_in("ann", issue_token("ann"))), std::nullopt);
  EXPECT_EQ(find_error(make_sign_in("ann")), ErrorCode::rate_limited);
}

TEST_F(TokenTest, OneOfSeveralSimultaneousUsesSucceeds) {
  cluster.log_faults = {.duplicate_probability = 0.5, .delay_max = 200ms};
  for (const std::string& token : {issue_token("ann"), sign_token("ann")}) {
    std::vector<std::pair<SessionDevice*, CommandId>> uses;
    for (int index = 0; index < 6; ++index) {
      SessionDevice& device = add_device();
      uses.emplace_back(&device, device.start_command(make_token_sign_in("ann", token)));
    }
    network.run_for(reply_deadline);
    std::multiset<std::optional<ErrorCode>> codes;
    for (const auto& [device, id] : uses) {
      codes.insert(get_error_code(device->replies.at(id)));
    }
    EXPECT_EQ(codes.count(std::nullopt), 1U);
    EXPECT_EQ(codes.count(invalid_token), 5U);
  }
}

TEST_F(TokenTest, IdentityTokenSignsInToAnExistingAccountAndKeepsItsPassword) {
  ASSERT_TRUE(change_list(add_signed_in_device("ann"), CommandKind::add_contact, "bob"));
  SessionDevice& device = add_device();
  ASSERT_FALSE(device.run_command(make_token_sign_in("ann", sign_token("ann"))).error);
  EXPECT_EQ(fetch_list(device).value().contacts.size(), 1U);
  device.restart_process();
  network.run_for(reply_deadline);
  EXPECT_TRUE(can_ring(device));
  EXPECT_EQ(run_command(make_sign_in("ann")), std::nullopt);
}

TEST_F(TokenTest, IdentityTokenCreatesAnAccountWithoutAPassword) {
  ASSERT_EQ(run_command(make_token_sign_in("dan", sign_token("dan"))), std::nullopt);
  EXPECT_FALSE(export_account("dan").has_password());
  EXPECT_EQ(run_command(make_sign_in("dan")), ErrorCode::wrong_password);
  ASSERT_EQ(run_command(make_reset("dan", sign_token("dan"))), std::nullopt);
  EXPECT_EQ(run_command(make_sign_in("dan", "new")), std::nullopt);
}

TEST_F(TokenTest, RefusalOfAnIdentityTokenNamesItsCause) {
  const auto get_message = [&](const std::string& token) {
    const Error error = add_device().run_command(make_token_sign_in("ann", token)).error.value();
    EXPECT_EQ(error.code, invalid_token);
    return error.message;
  };
  EXPECT_THAT(get_message(sign_token("eve")), testing::HasSubstr("another user"));
  const std::string expiring = sign_token("ann");
  network.run_for(300s);
  EXPECT_THAT(get_message(expiring), testing::HasSubstr("expired"));

  Operation operation;
  operation.set_remove_identity_key(directory::compute_identity_key_id(service.describe_key()));
  ASSERT_TRUE(admin.run_operation(operation));
  EXPECT_THAT(get_message(sign_token("ann")), testing::HasSubstr("no identity key"));
}

TEST_F(TokenTest, ReplicaThatHasMissedTheRemovalOfAKeyAcceptsNoTokenOfIt) {
  Operation operation;
  operation.set_remove_identity_key(directory::compute_identity_key_id(service.describe_key()));
  cluster.replicas[0].is_isolated = true;
  ASSERT_TRUE(admin.run_operation(operation));
  use_only_replica(0);
  SessionDevice& device = add_device();
  const CommandId id = device.start_command(make_token_sign_in("ann", sign_token("ann")));
  network.run_for(1s);
  cluster.replicas[0].is_isolated = false;
  EXPECT_FALSE(device.wait_until_signed_in(1min));
  EXPECT_TRUE(device.replies.at(id).error);
  EXPECT_EQ(device.events.back().error.code, invalid_token);
}

// ECDSA gives the same claims any number of valid signatures.
TEST_F(TokenTest, AnotherSignatureOfAUsedTokenIsRefused) {
  const nlohmann::json claims = service.make_claims("ann", cluster.get_unix_time());
  ASSERT_EQ(run_command(make_token_sign_in("ann", service.sign_token(claims))), std::nullopt);
  EXPECT_EQ(run_command(make_token_sign_in("ann", service.sign_token(claims))), invalid_token);
}

TEST_F(TokenTest, ManyLaterTokensDoNotMakeAUsedOneValidAgain) {
  const std::string first = sign_token("ann");
  ASSERT_EQ(run_command(make_token_sign_in("ann", first)), std::nullopt);
  for (int index = 0; index < 40; ++index) {
    network.run_for(1s);
    ASSERT_EQ(run_command(make_token_sign_in("ann", sign_token("ann"))), std::nullopt) << index;
  }
  EXPECT_EQ(run_command(make_token_sign_in("ann", first)), invalid_token);
}

TEST_F(TokenTest, NoTokenFromBeforeADeletionOpensTheNextAccountOfTheName) {
  const std::string used = sign_token("ann");
  ASSERT_EQ(run_command(make_token_sign_in("ann", used)), std::nullopt);
  const std::string unused = sign_token("ann");
  const std::string issued = issue_token("ann");
  network.run_for(1s);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "ann"));
  EXPECT_EQ(run_command(make_token_sign_in("ann", unused)), invalid_token);
  ASSERT_EQ(run_command(make_creation("ann")), std::nullopt);
  for (const std::string& token : {used, unused, issued}) {
    EXPECT_EQ(run_command(make_token_sign_in("ann", token)), invalid_token);
  }
  // It could be an earlier token of a service whose clock is ahead.
  EXPECT_EQ(run_command(make_token_sign_in("ann", sign_token("ann"))), invalid_token);
  network.run_for(61s);
  EXPECT_EQ(run_command(make_token_sign_in("ann", sign_token("ann"))), std::nullopt);
}

TEST_F(TokenTest, RevocationStopsASignInWhoseTokenHasBeenAccepted) {
  SessionDevice& device = add_device();
  bool is_cut_off = false;
  network.filter = [&](const Packet& packet) {
    is_cut_off |= packet.destination.address == device.host.address &&
                  directory::has_type(packet.datagram, directory::DatagramType::reply);
    return !is_cut_off || packet.source != device.host.address;
  };
  device.run_command(make_token_sign_in("ann", sign_token("ann")));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  network.filter = nullptr;
  EXPECT_FALSE(device.wait_until_signed_in(1min));
  EXPECT_EQ(device.events.back().error.code, ErrorCode::superseded);
}

TEST_F(TokenTest, SuspensionRefusesAnIdentityToken) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  EXPECT_EQ(run_command(make_token_sign_in("ann", sign_token("ann"))),
            ErrorCode::account_suspended);
}

TEST_F(TokenTest, LongestTokenSurvivesLossAndTheFailureOfItsReplica) {
  const std::string name(user_name_size_max, 'a');
  const std::string token = sign_token(name, 5880);
  ASSERT_GT(token.size(), directory::token_size_max - 100);
  SessionDevice& device = add_device();
  int reply_count = 0;
  network.filter = [&](const Packet& packet) {
    if (packet.destination.address == device.host.address &&
        directory::has_type(packet.datagram, directory::DatagramType::reply) &&
        ++reply_count == 4) {
      cluster.replicas[packet.source.ip - cluster.replicas[0].host.address.ip].host.node = nullptr;
    }
    return cluster.random.draw_bernoulli(0.95);
  };
  EXPECT_EQ(get_error_code(device.run_command(make_token_sign_in(name, token))), std::nullopt);
  EXPECT_EQ(run_command(make_token_sign_in(name, std::string(directory::token_size_max + 1, 'x'))),
            ErrorCode::limit_exceeded);
}

TEST_F(TokenTest, GatedSignUpNeedsAnIdentityTokenOfThatName) {
  Operation operation;
  operation.set_require_sign_up_token(true);
  ASSERT_TRUE(admin.run_operation(operation));
  EXPECT_EQ(run_command(make_creation("dan")), ErrorCode::token_required);
  EXPECT_EQ(run_command(make_creation("ann")), ErrorCode::account_exists);
  EXPECT_EQ(run_command(make_creation("ann", sign_token("ann"))), ErrorCode::account_exists);
  EXPECT_EQ(run_command(make_creation("dan", sign_token("eve"))), invalid_token);
  EXPECT_EQ(run_command(make_creation("dan", issue_token("eve"))), invalid_token);
  EXPECT_EQ(run_command(make_creation("dan", sign_token("dan", 2000))), std::nullopt);
  EXPECT_EQ(run_command(make_sign_in("dan")), std::nullopt);

  operation.set_require_sign_up_token(false);
  ASSERT_TRUE(admin.run_operation(operation));
  EXPECT_EQ(run_command(make_creation("fay")), std::nullopt);
}

}  // namespace
}  // namespace cedarline::test
