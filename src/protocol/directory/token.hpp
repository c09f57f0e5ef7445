// A token proves an account in place of its password. It is a JSON Web Token, or else one from
// `cedarline admin issue-token`, which has no dot.
#pragma once

#include <string>
#include <string_view>

#include "base/random.hpp"
#include "crypto/suite.hpp"

namespace cedarline::directory {

inline constexpr std::size_t token_size_max = 8192;
/// Of one proto::TokenRequest.
inline constexpr std::size_t token_part_size = 900;
/// Bounds a reply with the message of a refusal.
inline constexpr std::size_t token_reply_size_max = 128;

inline bool is_identity_token(std::string_view token) {
  return token.find('.') != std::string_view::npos;
}

/// It leaves out the signature of a JSON Web Token, which has several valid forms.
inline crypto::Digest hash_token(const crypto::Suite& suite, std::string_view token) {
  const std::size_t signature_offset = token.find('.', token.find('.') + 1);
  return suite.derive_key({}, "cedarline token", as_byte_view(token.substr(0, signature_offset)));
}

/// Returns 160 random bits, as text.
inline std::string generate_token(Random& random) {
  constexpr std::string_view alphabet = "abcdefghijklmnopqrstuvwxyz234567";
  std::string token = "cedarline_";
  for (const std::uint8_t byte : random.draw_bytes<32>()) {
    token += alphabet[byte % alphabet.size()];
  }
  return token;
}

}  // namespace cedarline::directory
