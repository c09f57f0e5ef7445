// Signs JSON Web Tokens with OpenSSL alone, so that the tests do not depend on the verifier's
// library.
#pragma once

#include <openssl/ecdsa.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rsa.h>

#include <memory>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/bytes.hpp"
#include "directory/identity/identity_token.hpp"

namespace cedarline::test {

class IdentityService {
 public:
  static constexpr const char* issuer = "https://id.example";
  static constexpr const char* audience = "cedarline";

  /// With 0, the key is on P-256.
  explicit IdentityService(std::size_t rsa_bit_count = 0)
      : key_(rsa_bit_count != 0 ? EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", rsa_bit_count)
                                : EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"),
             EVP_PKEY_free),
        is_rsa_(rsa_bit_count != 0) {}

  std::string get_public_pem() const {
    const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new(BIO_s_mem()), BIO_free);
    PEM_write_bio_PUBKEY(output.get(), key_.get());
    char* data = nullptr;
    const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
    return {data, size};
  }

  directory::proto::IdentityKey describe_key() const {
    directory::proto::IdentityKey key = directory::parse_identity_key(get_public_pem(), "").value();
    key.set_issuer(issuer);
    key.set_audience(audience);
    key.set_user_claim("sub");
    return key;
  }

  nlohmann::json make_claims(const std::string& user, std::int64_t unix_time) {
    return {{"iss", issuer},    {"aud", audience},        {"sub", user},
            {"iat", unix_time}, {"exp", unix_time + 300}, {"jti", ++token_count_}};
  }

  static std::string encode_unsigned(const nlohmann::json& header, const nlohmann::json& claims) {
    return absl::WebSafeBase64Escape(header.dump()) + "." +
           absl::WebSafeBase64Escape(claims.dump());
  }

  std::string sign_token(const nlohmann::json& claims) const {
    return sign_token({{"alg", is_rsa_ ? "RS256" : "ES256"}, {"typ", "JWT"}}, claims, EVP_sha256());
  }

  std::string sign_token(const nlohmann::json& header, const nlohmann::json& claims,
                         const EVP_MD* digest) const {
    return sign_text(encode_unsigned(header, claims), digest);
  }

  std::string sign_text(const std::string& text, const EVP_MD* digest) const {
    const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                          EVP_MD_CTX_free);
    EVP_DigestSignInit(context.get(), nullptr, digest, nullptr, key_.get());
    Bytes signature(EVP_PKEY_size(key_.get()));
    std::size_t size = signature.size();
    EVP_DigestSign(context.get(), signature.data(), &size, as_byte_view(text).data(), text.size());
    signature.resize(size);
    if (!is_rsa_) {
      signature = convert_ecdsa_signature(signature);
    }
    return text + "." + absl::WebSafeBase64Escape(std::string(as_string_view(signature)));
  }

 private:
  /// From DER to the two numbers of 32 bytes.
  static Bytes convert_ecdsa_signature(const Bytes& der) {
    const std::uint8_t* input = der.data();
    const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> parsed(
        d2i_ECDSA_SIG(nullptr, &input, std::ssize(der)), ECDSA_SIG_free);
    Bytes numbers(64);
    BN_bn2binpad(ECDSA_SIG_get0_r(parsed.get()), numbers.data(), 32);
    BN_bn2binpad(ECDSA_SIG_get0_s(parsed.get()), numbers.data() + 32, 32);
    return numbers;
  }

  std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key_;
  bool is_rsa_;
  int token_count_ = 0;
};

}  // namespace cedarline::test
