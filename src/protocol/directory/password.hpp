// Server relief: the client runs Argon2id and sends the result, the proof, encrypted to the
// directory's pinned key. The directory stores only a fast hash of the proof, the verifier.
#pragma once

#include <string>
#include <string_view>

#include "crypto/suite.hpp"

namespace cedarline::directory {

using PasswordProof = crypto::Key;
using PasswordVerifier = crypto::Key;

/// What Argon2id hashes.
struct PasswordInput {
  std::string password;
  crypto::Salt salt{};
};

/// A `network_salt` of 0 selects the derivation of release 0.1, which does not normalize the
/// password and salts it with the name alone.
PasswordInput prepare_password(const crypto::Suite& suite, std::string_view normalized_name,
                               std::string_view password, std::uint64_t network_salt);
PasswordVerifier derive_password_verifier(const crypto::Suite& suite, const PasswordProof& proof);

/// Runs Argon2id on the calling thread. Thread-safe.
PasswordVerifier derive_password_verifier(const crypto::Suite& suite,
                                          std::string_view normalized_name,
                                          std::string_view password,
                                          const crypto::PasswordCost& cost,
                                          std::uint64_t network_salt = 0);

}  // namespace cedarline::directory
