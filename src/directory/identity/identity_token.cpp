#include "directory/identity/identity_token.hpp"

#include <openssl/ecdsa.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <algorithm>
#include <climits>
#include <map>
#include <memory>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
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
constexpr const char* logout_event = "http://schemas.openid.net/event/backchannel-logout";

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

tl::unexpected<Error> make_token_error(std::string message) {
  return make_error(ErrorCode::invalid_token, std::move(message));
}

/// A token has ECDSA's two numbers side by side (RFC 7518, section 3.4). Returns their DER form,
/// or nothing if `numbers` has the wrong size.
Bytes encode_ecdsa_signature(ByteView numbers, int key_bit_count) {
  const int size = (key_bit_count + CHAR_BIT - 1) / CHAR_BIT;
  const std::unique_ptr<ECDSA_SIG, Deleter<ECDSA_SIG_free>> signature(ECDSA_SIG_new());
  if (!signature || std::cmp_not_equal(numbers.size(), 2 * size) ||
      ECDSA_SIG_set0(signature.get(), BN_bin2bn(numbers.data(), size, nullptr),
                     BN_bin2bn(numbers.data() + size, size, nullptr)) != 1) {
    return {};
  }
  Bytes der(std::max(i2d_ECDSA_SIG(signature.get(), nullptr), 0));
  unsigned char* output = der.data();
  i2d_ECDSA_SIG(signature.get(), &output);
  return der;
}

/// The key alone selects the algorithm.
bool is_signed_by(std::string_view text, ByteView signature, const proto::IdentityKey& key) {
  const unsigned char* input = as_byte_view(key.public_key()).data();
  const PublicKey public_key(d2i_PUBKEY(nullptr, &input, std::ssize(key.public_key())));
  if (!public_key || std::ranges::count(list_algorithms(public_key), key.algorithm()) == 0) {
    return false;
  }
  const Bytes encoded = EVP_PKEY_id(public_key.get()) == EVP_PKEY_EC
                            ? encode_ecdsa_signature(signature, EVP_PKEY_bits(public_key.get()))
                            : to_bytes(signature);
  const EVP_MD* const digest = EVP_get_digestbyname(("SHA" + key.algorithm().substr(2)).c_str());
  const std::unique_ptr<EVP_MD_CTX, Deleter<EVP_MD_CTX_free>> context(EVP_MD_CTX_new());
  return context && digest != nullptr && !encoded.empty() &&
         EVP_DigestVerifyInit(context.get(), nullptr, digest, nullptr, public_key.get()) == 1 &&
         EVP_DigestVerify(context.get(), encoded.data(), encoded.size(), as_byte_view(text).data(),
                          text.size()) == 1;
}

/// JSON's grammar allows them, as in a name that was cut within an emoji, but the parser does not.
void replace_lone_surrogates(std::string& text) {
  constexpr std::size_t escape_size = 6;
  const auto is_surrogate = [&](std::size_t offset, std::string_view second_digits) {
    return offset + escape_size <= text.size() && text.compare(offset, 2, "\\u") == 0 &&
           absl::ascii_tolower(text[offset + 2]) == 'd' &&
           second_digits.find(absl::ascii_tolower(text[offset + 3])) != std::string_view::npos;
  };
  for (auto offset = text.find('\\'); offset != std::string::npos;
       offset = text.find('\\', offset + 2)) {
    if (is_surrogate(offset, "89ab") && is_surrogate(offset + escape_size, "cdef")) {
      offset += escape_size;
    } else if (is_surrogate(offset, "89abcdef")) {
      text.replace(offset, escape_size, "\\ufffd");
    }
  }
}

/// The result is no object if `part` is malformed.
Json decode_part(const std::string& part) {
  std::string text;
  if (!absl::WebSafeBase64Unescape(part, &text)) {
    return {};
  }
  replace_lone_surrogates(text);
  return Json::parse(text, nullptr, /*allow_exceptions=*/false);
}

// No extension is understood, and another typ marks a token for another purpose (RFC 8725, 3.11).
bool is_supported_header(const Json& header, const proto::IdentityKey& key) {
  if (!header.is_object() || header.value("alg", Json()) != key.algorithm() ||
      header.contains("crit")) {
    return false;
  }
  const Json type = header.value("typ", Json("JWT"));
  return type.is_string() && absl::EqualsIgnoreCase(type.get<std::string>(), "JWT");
}

/// Returns the claims if `key` has signed the token with its algorithm. Nothing is parsed before.
std::optional<Json> verify_signature(const std::string& token, const proto::IdentityKey& key) {
  const std::vector<std::string> parts = absl::StrSplit(token, '.');
  std::string signature;
  const bool is_signed = parts.size() == 3 && absl::WebSafeBase64Unescape(parts[2], &signature) &&
                         is_signed_by(parts[0] + "." + parts[1], as_byte_view(signature), key);
  // A failure leaves entries in this thread's queue.
  ERR_clear_error();
  if (!is_signed || !is_supported_header(decode_part(parts[0]), key)) {
    return std::nullopt;
  }
  Json claims = decode_part(parts[1]);
  return claims.is_object() ? std::optional(std::move(claims)) : std::nullopt;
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
  // Such a token has every other claim, and some services give it the typ JWT.
  if (get_claim("events").contains(logout_event)) {
    return make_token_error("the token is an OpenID logout token");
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
