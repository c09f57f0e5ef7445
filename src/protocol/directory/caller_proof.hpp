#pragma once

#include <bit>

#include "base/ids.hpp"
#include "crypto/suite.hpp"

namespace cedarline::directory {

/// Shows the directory that the session `session_id` has dialled `callee`, which may then learn
/// whether that session is current although its user is invisible.
inline std::uint64_t compute_caller_proof(std::uint64_t session_id, UserId callee) {
  const auto key = std::bit_cast<crypto::ShortKey>(std::array{session_id, to_underlying(callee)});
  return crypto::compute_short_tag(key, as_byte_view("caller proof"));
}

}  // namespace cedarline::directory
