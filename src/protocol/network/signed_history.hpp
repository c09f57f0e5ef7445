// Signs and verifies histories. It is a document of its own, not a part of the signed
// configuration: the two are ordered independently, so that a `restore` from outdated files cannot
// bring back retired keys or addresses.
#pragma once

#include <optional>

#include "overlay/config.hpp"

namespace cedarline::network {

/// With the endorsements of signers_max keys.
inline constexpr std::size_t signed_history_size_max = 640;

/// Sets the `signed_form` of `history`. `keys` are the signing key of `config`, whose endorsements
/// let a replica with an earlier signing key verify the result.
void sign_history(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const overlay::NetworkConfig& config, overlay::History& history);

/// Returns the history in `signed_form` if `trusted_key` or a successor has signed it.
std::optional<overlay::History> verify_history(const crypto::Suite& suite,
                                               const crypto::PublicKey& trusted_key,
                                               ByteView signed_form);

/// Checks no signature.
std::optional<overlay::History> parse_history(ByteView signed_form);

}  // namespace cedarline::network
