#pragma once

#include "crypto/suite.hpp"

namespace cedarline::harness {

/// A model of the cryptographic primitives, for simulation. Sizes are the same, and a wrong key or
/// a changed message fails as it really would, but nothing is secret.
const crypto::Suite& get_model_suite();

}  // namespace cedarline::harness
