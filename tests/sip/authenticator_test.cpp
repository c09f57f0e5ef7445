#include "sip/authenticator.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace cedarline::sip {
namespace {

using enum Authenticator::Verdict;

TEST(Digest, MatchesTheExampleOfRfc2617) {
  EXPECT_EQ(compute_digest_response({.user = "Mufasa",
                                     .nonce = "dcd98b7102dd2f0e8b11d0f600bfb0c093",
                                     .uri = "/dir/index.html",
                                     .nonce_count = "00000001",
                                     .client_nonce = "0a4f113b"},
                                    "testrealm@host.com", "Circle Of Life", "GET"),
            "6629fae49393a05397450978507c4ef1");
}

class AuthenticatorTest : public ::testing::Test {
 protected:
  /// A `count` of 0 omits qop.
  Authenticator::Verdict authenticate(const std::string& nonce, int count = 1,
                                      const std::string& password = "password",
                                      const std::string& user = "Ann") {
    DigestCredentials credentials{.user = user,
                                  .nonce = nonce,
                                  .uri = "sip:bob@example",
                                  .nonce_count = count > 0 ? fmt::format("{:08x}", count) : ""};
    credentials.response = compute_digest_response(credentials, config.realm, password, "INVITE");
    return authenticator.authenticate_request(now, source, "INVITE", credentials).verdict;
  }

  std::string create_nonce() { return authenticator.create_nonce(now, source.ip); }

  const GatewayConfig config{
      .user_agents = {{.sip_user = "ann", .sip_password = "password", .lines = {{}}},
                      {.trunk_address = Address{100, 5060},
                       .allowed_ranges = {{200, 207}},
                       .lines = {{}, {}}}}};
  TimePoint now;
  Address source{1, 5060};
  Authenticator authenticator{config, now, {1}};
};

TEST_F(AuthenticatorTest, EachNonceCountIsValidOnce) {
  const std::string nonce = create_nonce();
  EXPECT_EQ(authenticate(nonce, 1), accepted);
  EXPECT_EQ(authenticate(nonce, 1), stale_nonce);
  EXPECT_EQ(authenticate(nonce, 0), stale_nonce);
  EXPECT_EQ(authenticate(nonce, 10), accepted);
  now += Authenticator::nonce_lifetime;
  EXPECT_EQ(authenticate(nonce, 10), stale_nonce);
  now += 1ms;
  EXPECT_EQ(authenticate(nonce, 11), stale_nonce);
  EXPECT_EQ(authenticate(create_nonce(), 0), accepted);
}

TEST_F(AuthenticatorTest, NonceCannotBeForgedOrMoved) {
  std::string nonce = create_nonce();
  EXPECT_EQ(authenticate(""), stale_nonce);
  EXPECT_EQ(authenticate("f" + nonce.substr(1)), stale_nonce);
  ++source.ip;
  EXPECT_EQ(authenticate(nonce), stale_nonce);
}

TEST_F(AuthenticatorTest, GuessesAreLimitedForEachSource) {
  EXPECT_EQ(authenticate(create_nonce(), 1, "", ""), wrong_credentials) << "the trunk has no name";
  for (int count = 1; count < 20; ++count) {
    EXPECT_EQ(authenticate(create_nonce(), 1, "guess"), wrong_credentials);
  }
  EXPECT_EQ(authenticate(create_nonce()), too_many_failures);
  ++source.ip;
  EXPECT_EQ(authenticate(create_nonce()), accepted);
  --source.ip;
  now += 5s;
  EXPECT_EQ(authenticate(create_nonce()), accepted);
}

TEST_F(AuthenticatorTest, TrunkIsKnownByItsAddressesAndLimitedByItsLines) {
  const auto authenticate_address = [&](Address address) {
    return authenticator.authenticate_request(now, address, "INVITE", std::nullopt).verdict;
  };
  EXPECT_EQ(authenticate_address({100, 5061}), needs_credentials);
  EXPECT_EQ(authenticate_address({208, 5060}), needs_credentials);
  EXPECT_EQ(authenticate_address({207, 1}), accepted);
  for (int count = 1; count < 60; ++count) {
    EXPECT_EQ(authenticate_address({100, 5060}), accepted);
  }
  EXPECT_EQ(authenticate_address({100, 5060}), too_many_requests);
}

TEST(Authenticator, SharedRangeGivesNoRequestToTheWrongTrunk) {
  const GatewayConfig config{
      .user_agents = {
          {.trunk_address = Address{101, 5060}, .allowed_ranges = {{100, 199}}, .lines = {{}}},
          {.trunk_address = Address{102, 5060}, .allowed_ranges = {{100, 149}}, .lines = {{}}},
          {.sip_user = "pbx", .trunk_address = Address{160, 5060}, .lines = {{}}},
          {.sip_user = "ann", .lines = {{}}}}};
  Authenticator authenticator(config, {}, {1});
  // Returns -1 for a challenge.
  const auto find_sender = [&](Address source, const std::string& from_user = "100",
                               const std::string& method = "INVITE") {
    const auto [verdict, index] =
        authenticator.authenticate_request({}, source, method, std::nullopt, from_user);
    EXPECT_TRUE(verdict == accepted || verdict == needs_credentials);
    return verdict == accepted ? static_cast<int>(index) : -1;
  };
  EXPECT_EQ(find_sender({101, 5060}), 0);
  EXPECT_EQ(find_sender({102, 5060}), 1);
  EXPECT_EQ(find_sender({102, 40'000}), 1);
  EXPECT_EQ(find_sender({103, 5060}), -1) << "both ranges have it";
  EXPECT_EQ(find_sender({150, 5060}), 0);
  EXPECT_EQ(find_sender({160, 5060}), -1) << "a trunk with credentials";
  EXPECT_EQ(find_sender({160, 40'000}), -1);
  EXPECT_EQ(find_sender({150, 5060}, "ann"), -1) << "a phone";
  EXPECT_EQ(find_sender({150, 5060}, "other", "REGISTER"), -1);
  EXPECT_EQ(find_sender({101, 5060}, "ann"), 0);
}

}  // namespace
}  // namespace cedarline::sip
