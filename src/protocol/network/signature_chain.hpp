// The envelope that signed configurations and signed histories share.
#pragma once

#include <optional>
#include <string_view>

#include "crypto/suite.hpp"
#include "protocol/network/network.pb.h"

namespace cedarline::network {

/// Appends the key of `keys` to the signers, with the endorsement of `previous_keys`.
void add_signer(const crypto::Suite& suite, const crypto::SigningKeyPair& previous_keys,
                const crypto::SigningKeyPair& keys, SignedNetwork& message);

/// `label` keeps a signature of one kind of document from verifying as another.
void sign_document(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                   std::string_view label, SignedNetwork& message);

/// Returns the key that has signed `message`, if it is `trusted_key` or a successor.
std::optional<crypto::PublicKey> verify_document(const crypto::Suite& suite,
                                                 const crypto::PublicKey& trusted_key,
                                                 std::string_view label,
                                                 const SignedNetwork& message);

}  // namespace cedarline::network
