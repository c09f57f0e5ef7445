// Signs and verifies network configurations. One signed form supersedes all earlier ones, so a
// client needs only the newest, however many it has missed.
#pragma once

#include <optional>

#include "overlay/config.hpp"

namespace cedarline::network {

/// Fits one datagram, from a replica or over a link.
inline constexpr std::size_t signed_form_size_max = 1100;
/// A client whose signing key is older than this many needs a new network file.
inline constexpr int signers_max = 5;

/// Sets the `signed_form` and `signing_key` of `config`. If `keys` are not yet its signing key,
/// `previous_keys` are, and endorse them. Throws InputError above signed_form_size_max.
void sign_config(const crypto::Suite& suite, const crypto::SigningKeyPair& previous_keys,
                 const crypto::SigningKeyPair& keys, overlay::NetworkConfig& config);

/// Returns the configuration in `signed_form`, whatever its serial, if the signing key of `trusted`
/// or a successor has signed it. The password cost is that of `trusted`, and so is the address of a
/// host name that both have: the local resolver outranks the signer's. So is the history, unless
/// a replaced key has signed it, or `signed_form` carries a later one.
std::optional<overlay::NetworkConfig> verify_config(const crypto::Suite& suite,
                                                    const overlay::NetworkConfig& trusted,
                                                    ByteView signed_form);

/// The same under the signing key that `signed_form` itself names. That detects damage, but no
/// forgery.
std::optional<overlay::NetworkConfig> verify_integrity(const crypto::Suite& suite,
                                                       ByteView signed_form);

}  // namespace cedarline::network
