// Server relief: the client runs Argon2id and sends the result, the proof, encrypted to the
// directory's pinned key. The directory stores only a fast hash of the proof, the verifier.
#pragma once

#include <string_view>

#include "crypto/suite.hpp"

namespace cedarline::directory {

using PasswordProof = crypto::Key;
using PasswordVerifier = crypto::Key;

crypto::Salt derive_password_salt(const crypto::Suite& suite, std::string_view normalized_name);
PasswordVerifier derive_password_verifier(const crypto::Suite& suite, const PasswordProof& proof);

/// Runs Argon2id on the calling thread. Thread-safe.
PasswordVerifier derive_password_verifier(const crypto::Suite& suite,
                                          std::string_view normalized_name,
                                          std::string_view password,
                                          const crypto::PasswordCost& cost);

}  // namespace cedarline::directory
