// The output of `sign-history`: a signed history, and the machines that may start it.
//
// A machine remembers a history that it has used only in its runtime directory. So a grant names a
// nonce from that directory, and a new machine refuses it: a second use would repeat its epochs.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "overlay/config.hpp"

namespace cedarline::directory {

/// Stores a new nonce in place of the previous one, and returns its text.
std::string create_history_nonce(const std::filesystem::path& runtime_directory);

/// Throws InputError unless each of `nonces` has the form of an output of create_history_nonce.
void check_history_nonces(std::span<const std::string> nonces);

/// `keys` are the signing key of `network`, and have signed `history`.
std::string format_history_grant(const crypto::SigningKeyPair& keys,
                                 const overlay::NetworkConfig& network,
                                 const overlay::History& history,
                                 std::span<const std::string> nonces);

/// Returns nothing unless `signing_key` or a successor has signed `text`. Throws InputError if the
/// grant lacks the nonce of `runtime_directory`.
std::optional<overlay::History> verify_history_grant(
    const crypto::PublicKey& signing_key, const std::string& text,
    const std::filesystem::path& runtime_directory);

}  // namespace cedarline::directory
