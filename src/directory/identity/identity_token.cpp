#include "directory/identity/identity_token.hpp"

#include <jwt.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/bytes.hpp"

namespace cedarline::directory {
namespace {

using Json = nlohmann::json;

template <auto release>
using Deleter = std::integral_constant<decltype(release), release>;
using PublicKey = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;

constexpr int rsa_bit_count_min = 2048;
/// Beyond the year 30,000, so that every sum of times fits its type.
constexpr double unix_time_max = 1e12;

PublicKey read_public_key(std::string_view pem) {
  const auto open_text = [&] {
    return std::unique_ptr<BIO, Deleter<BIO_free>>(
        BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  };
  // An encrypted private key would otherwise cause a prompt for its passphrase.
  pem_password_cb* const refuse_passphrase = [](char*, int, int, void*) { return -1; };
  const std::unique_ptr<X509, Deleter<X509_free>> certificate(
      PEM_read_bio_X509(open_text().get(), nullptr, refuse_passphrase, nullptr));
  return PublicKey(
      certificate ? X509_get_pubkey(certificate.get())
                  : PEM_read_bio_PUBKEY(open_text().get(), nullptr, refuse_passphrase, nullptr));
}

/// The usual one is first.
std::vector<std::string_view> list_algorithms(const PublicKey& key) {
  const int bit_count = EVP_PKEY_bits(key.get());
  if (EVP_PKEY_id(key.get()) == EVP_PKEY_RSA && bit_count >= rsa_bit_count_min) {
    return {"RS256", "RS384", "RS512"};
  }
  const std::map<int, std::string_view> by_size{{256, "ES256"}, {384, "ES384"}, {521, "ES512"}};
  if (EVP_PKEY_id(key.get()) == EVP_PKEY_EC && by_size.contains(bit_count)) {
    return {by_size.at(bit_count)};
  }
  return {};
}

std::string format_pem(const std::string& der) {
  constexpr std::size_t line_size = 64;
  const std::string text = absl::Base64Escape(der);
  std::string pem = "-----BEGIN PUBLIC KEY-----\n";
  for (std::size_t offset = 0; offset < text.size(); offset += line_size) {
    pem += text.substr(offset, line_size) + "\n";
  }
  return pem + "-----END PUBLIC KEY-----\n";
}

/// Returns the claims if `key` has signed the token with its algorithm.
std::optional<Json> verify_signature(const std::string& token, const proto::IdentityKey& key) {
  const std::string pem = format_pem(key.public_key());
  jwt_t* decoded = nullptr;
  // libjwt checks nothing without a key, and `pem` is never empty.
  const int error =
      jwt_decode(&decoded, token.c_str(), as_byte_view(pem).data(), static_cast<int>(pem.size()));
  const std::unique_ptr<jwt_t, Deleter<jwt_free>> owner(decoded);
  // A failure leaves entries in this thread's queue.
  ERR_clear_error();
  // libjwt takes the algorithm from the token, and with HS256 the public key for the secret.
  if (error != 0 || jwt_get_alg(decoded) != jwt_str_alg(key.algorithm().c_str())) {
    return std::nullopt;
  }
  using Text = std::unique_ptr<char, Deleter<std::free>>;
  const Text claims(jwt_get_grants_json(decoded, nullptr));
  // No extension is understood.
  const Text critical_headers(jwt_get_headers_json(decoded, "crit"));
  if (!claims || critical_headers) {
    return std::nullopt;
  }
  Json parsed = Json::parse(claims.get(), nullptr, /*allow_exceptions=*/false);
  return parsed.is_object() ? std::optional(std::move(parsed)) : std::nullopt;
}

tl::unexpected<Error> make_token_error(std::string message) {
  return make_error(ErrorCode::invalid_token, std::move(message));
}

/// Returns `fallback` for an absent claim, and nothing for one that is no time.
std::optional<std::int64_t> read_time(const Json& claims, const char* name,
                                      std::optional<std::int64_t> fallback) {
  const auto claim = claims.find(name);
  if (claim == claims.end()) {
    return fallback;
  }
  if (!claim->is_number()) {
    return std::nullopt;
  }
  return static_cast<std::int64_t>(std::clamp(claim->get<double>(), 0.0, unix_time_max));
}

Result<IdentityClaims> check_claims(const Json& claims, const proto::IdentityKey& key,
                                    std::int64_t unix_time) {
  const auto get_claim = [&](const std::string& name) { return claims.value(name, Json()); };
  if (get_claim("iss") != key.issuer()) {
    return make_token_error("the token's iss is not the issuer of its key");
  }
  const Json audiences = get_claim("aud");
  if (audiences != key.audience() &&
      !(audiences.is_array() &&
        std::count(audiences.begin(), audiences.end(), key.audience()) > 0)) {
    return make_token_error("the token's aud is not this network's audience");
  }
  const auto expiry_time = read_time(claims, "exp", std::nullopt);
  const auto issue_time =
      read_time(claims, "iat", expiry_time.value_or(0) - identity_token_lifetime_max.count());
  const auto start_time = read_time(claims, "nbf", 0);
  if (!expiry_time || !issue_time || !start_time) {
    return make_token_error("the token needs exp; exp, iat and nbf must be numbers");
  }
  if (*expiry_time <= unix_time) {
    return make_token_error("the token has expired");
  }
  const std::int64_t latest_time = unix_time + identity_clock_skew_max.count();
  if (*expiry_time > latest_time + identity_token_lifetime_max.count()) {
    return make_token_error("the token's exp is more than 24 hours ahead");
  }
  if (std::max(*issue_time, *start_time) > latest_time) {
    return make_token_error("the token's iat or nbf is in the future");
  }
  const Json user = get_claim(key.user_claim());
  if (!user.is_string()) {
    return make_token_error("the token lacks the claim that names the user");
  }
  return IdentityClaims{absl::AsciiStrToLower(user.get<std::string>()), *issue_time, *expiry_time};
}

}  // namespace

Result<proto::IdentityKey> parse_identity_key(std::string_view pem, std::string_view algorithm) {
  const PublicKey key = read_public_key(pem);
  const auto algorithms = key ? list_algorithms(key) : std::vector<std::string_view>();
  if (algorithms.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "expected a PEM public key or certificate: RSA with at least 2048 bits, "
                      "P-256, P-384 or P-521");
  }
  const std::string name =
      absl::AsciiStrToUpper(std::string(algorithm.empty() ? algorithms.front() : algorithm));
  if (std::ranges::count(algorithms, name) == 0) {
    return make_error(ErrorCode::invalid_argument, fmt::format("the algorithm of this key is {}",
                                                               fmt::join(algorithms, " or ")));
  }
  proto::IdentityKey parsed;
  parsed.set_algorithm(name);
  parsed.mutable_public_key()->resize(i2d_PUBKEY(key.get(), nullptr));
  auto* output = reinterpret_cast<unsigned char*>(parsed.mutable_public_key()->data());
  i2d_PUBKEY(key.get(), &output);
  return parsed;
}

Result<IdentityClaims> verify_identity_token(const std::string& token, const IdentityKeys& keys,
                                             std::int64_t unix_time) {
  Result<IdentityClaims> result = make_token_error(
      "no identity key of this network has signed the token, or it has a "
      "crit header or a typ other than JWT");
  // One public key may serve several issuers or audiences.
  for (auto key = keys.begin(); key != keys.end() && !result; ++key) {
    if (const auto claims = verify_signature(token, *key)) {
      result = check_claims(*claims, *key, unix_time);
    }
  }
  return result;
}

}  // namespace cedarline::directory
