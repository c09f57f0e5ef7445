#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.hpp"
#include "directory/admin/identity_service.hpp"

namespace cedarline::test {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

constexpr std::int64_t now = 1'800'000'000;

struct IdentityTokenTest : testing::TestWithParam<std::size_t> {
  IdentityTokenTest() { *keys.Add() = service.describe_key(); }

  /// Returns the user, or the message of the refusal.
  std::string verify_token(const std::string& token) const {
    const auto result = directory::verify_identity_token(token, keys, now);
    EXPECT_TRUE(result || result.error().code == ErrorCode::invalid_token);
    return result ? result->user_name : result.error().message;
  }

  /// A null removes a claim.
  std::string verify_changed_claims(const Json& changes) const {
    Json changed = claims;
    changed.merge_patch(changes);
    return verify_token(service.sign_token(changed));
  }

  IdentityService service{GetParam()};
  directory::IdentityKeys keys;
  const Json claims = service.make_claims("ann", now);
};

TEST_P(IdentityTokenTest, AcceptsWhatIdentityServicesIssue) {
  for (const Json& changes :
       {Json::object(), Json{{"aud", {"other", "cedarline"}}}, Json{{"sub", "Ann"}},
        Json{{"exp", now + 1.5}}, Json{{"iat", nullptr}}, Json{{"nbf", now + 30}},
        Json{{"exp", now + 86'400}}}) {
    EXPECT_EQ(verify_changed_claims(changes), "ann") << changes;
  }
}

TEST(IdentityClaimTest, UnusedClaimMayHave64Bits) {
  IdentityService service;
  directory::IdentityKeys keys;
  *keys.Add() = service.describe_key();
  const auto is_accepted = [&](std::uint64_t tenant_id) {
    Json claims = service.make_claims("ann", now);
    claims["tenant_id"] = tenant_id;
    return directory::verify_identity_token(service.sign_token(claims), keys, now).has_value();
  };
  CEDARLINE_CHECK(is_accepted(INT64_MAX));
  EXPECT_TRUE(is_accepted(UINT64_MAX));
}

TEST_P(IdentityTokenTest, IgnoresEveryValueOfAnUnusedClaim) {
  const std::string header = absl::WebSafeBase64Escape(Json{{"alg", keys[0].algorithm()}}.dump());
  for (const std::string value :
       {"123456789012345678901234567890", R"("a\u0000")", R"("Ann \ud83d")", R"("\uDE00\ud83d\n")",
        R"("\ud83d\ud83d\ude00")", R"("\\ud83d\ude00")"}) {
    const std::string text = R"({"name":)" + value + "," + claims.dump().substr(1);
    EXPECT_EQ(verify_token(
                  service.sign_text(header + "." + absl::WebSafeBase64Escape(text), EVP_sha256())),
              "ann")
        << value;
  }
}

TEST_P(IdentityTokenTest, RefusesATokenForAnotherPurpose) {
  const auto verify_type = [&](const Json& type) {
    return verify_token(
        service.sign_token({{"alg", keys[0].algorithm()}, {"typ", type}}, claims, EVP_sha256()));
  };
  EXPECT_EQ(verify_type("jwt"), "ann");
  for (const Json& type : {Json("logout+jwt"), Json("secevent+jwt"), Json("at+jwt"), Json(1)}) {
    EXPECT_THAT(verify_type(type), HasSubstr("typ other than JWT")) << type;
  }
  const Json events{{"http://schemas.openid.net/event/backchannel-logout", Json::object()}};
  EXPECT_THAT(verify_changed_claims({{"events", events}}), HasSubstr("logout token"));
  EXPECT_EQ(verify_changed_claims({{"events", {"concert"}}}), "ann");
}

TEST_P(IdentityTokenTest, RefusesWrongClaims) {
  const std::vector<std::pair<Json, std::string>> cases{{{{"iss", "https://id.example/"}}, "iss"},
                                                        {{{"iss", nullptr}}, "iss"},
                                                        {{{"aud", "other"}}, "aud"},
                                                        {{{"aud", Json::array({"other"})}}, "aud"},
                                                        {{{"aud", {{"name", "cedarline"}}}}, "aud"},
                                                        {{{"aud", nullptr}}, "aud"},
                                                        {{{"exp", now}}, "expired"},
                                                        {{{"exp", -1}}, "expired"},
                                                        {{{"exp", nullptr}}, "needs exp"},
                                                        {{{"exp", "never"}}, "needs exp"},
                                                        {{{"exp", now + 90'000}}, "24 hours"},
                                                        {{{"exp", 1e300}}, "24 hours"},
                                                        {{{"nbf", now + 61}}, "future"},
                                                        {{{"iat", now + 61}}, "future"},
                                                        {{{"sub", 7}}, "names the user"},
                                                        {{{"sub", nullptr}}, "names the user"}};
  for (const auto& [changes, cause] : cases) {
    EXPECT_THAT(verify_changed_claims(changes), HasSubstr(cause)) << changes;
  }
}

TEST_P(IdentityTokenTest, RefusesEveryOtherSignerAndAlgorithm) {
  const std::string token = service.sign_token(claims);
  const std::string hmac_text = IdentityService::encode_unsigned({{"alg", "HS256"}}, claims);
  const std::string pem = service.get_public_pem();
  ByteArray<32> hmac{};
  HMAC(EVP_sha256(), pem.data(), static_cast<int>(pem.size()), as_byte_view(hmac_text).data(),
       hmac_text.size(), hmac.data(), nullptr);
  const std::string algorithm = keys[0].algorithm();
  const std::vector<std::string> tokens{
      IdentityService(GetParam()).sign_token(claims),
      IdentityService(2048 - GetParam()).sign_token(claims),
      IdentityService::encode_unsigned({{"alg", "none"}}, claims) + ".",
      IdentityService::encode_unsigned(Json::object(), claims) + ".",
      IdentityService::encode_unsigned({{"alg", 1}}, claims) + ".",
      hmac_text + "." + absl::WebSafeBase64Escape(std::string(as_string_view(hmac))),
      service.sign_token({{"alg", algorithm.substr(0, 2) + "512"}}, claims, EVP_sha512()),
      service.sign_token({{"alg", algorithm}, {"crit", {"x"}}}, claims, EVP_sha256()),
      service.sign_token(Json::array({1})),
      token.substr(0, token.rfind('.') + 1),
      token.substr(0, token.size() - 4),
      ".",
      "..",
      std::string("a\0.b.c", 6)};
  for (const std::string& refused : tokens) {
    EXPECT_THAT(verify_token(refused), HasSubstr("no identity key")) << refused;
  }
}

TEST_P(IdentityTokenTest, TriesEachKeyWithItsOwnAudienceAndClaim) {
  *keys.Add() = IdentityService().describe_key();
  directory::proto::IdentityKey& key = *keys.Add() = service.describe_key();
  key.set_audience("app");
  key.set_user_claim("name");
  EXPECT_EQ(verify_changed_claims({{"aud", "app"}, {"name", "bob"}}), "bob");
  EXPECT_EQ(verify_changed_claims({{"name", "bob"}}), "ann");
}

INSTANTIATE_TEST_SUITE_P(RsaBitCounts, IdentityTokenTest, testing::Values(0, 2048));

TEST(IdentityKey, RefusesAWeakKeyAndAnAlgorithmOfAnotherKey) {
  EXPECT_FALSE(directory::parse_identity_key("secret", ""));
  EXPECT_FALSE(directory::parse_identity_key(IdentityService(1024).get_public_pem(), ""));
  const std::string pem = IdentityService(2048).get_public_pem();
  EXPECT_EQ(directory::parse_identity_key(pem, "rs512").value().algorithm(), "RS512");
  for (const char* algorithm : {"HS256", "ES256", "none"}) {
    EXPECT_FALSE(directory::parse_identity_key(pem, algorithm)) << algorithm;
  }
}

}  // namespace
}  // namespace cedarline::test
