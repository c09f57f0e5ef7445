// JSON Web Tokens of the operator's identity service. OpenSSL checks the signature.
#pragma once

#include "directory/core/host_services.hpp"

namespace cedarline::directory {

/// The used tokens of an account are remembered by their expiry, so that must be near.
inline constexpr std::chrono::seconds identity_token_lifetime_max = std::chrono::hours(24);

/// Returns a key with the `public_key` of `pem`, which is a public key or a certificate. An empty
/// `algorithm` selects the usual one of that key. Fails if the two do not fit each other.
Result<proto::IdentityKey> parse_identity_key(std::string_view pem, std::string_view algorithm);

/// An IdentityVerifier.
Result<IdentityClaims> verify_identity_token(const std::string& token, const IdentityKeys& keys,
                                             std::int64_t unix_time);

}  // namespace cedarline::directory
