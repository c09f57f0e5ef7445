#pragma once

#include "crypto/suite.hpp"

namespace cedarline::directory {

/// Shows that the sender of a proto::DeviceRevocation has held `device_secret`.
inline crypto::Key derive_revocation_proof(const crypto::Suite& suite,
                                           const crypto::Key& device_secret) {
  return suite.derive_key(device_secret, "revocation proof", {});
}

}  // namespace cedarline::directory
