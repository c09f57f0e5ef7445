#pragma once

#include "crypto/suite.hpp"

namespace cedarline::harness {

/// A model of the cryptographic primitives, for simulation. Sizes are the same, and a wrong key or
/// a changed message fails as it really would, but nothing is secret.
const crypto::Suite& get_model_suite();

/// Returns how many key exchanges and verifications the calling thread has made with that suite.
std::int64_t get_public_key_operation_count();

}  // namespace cedarline::harness
