#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace cedarline::peer {

/// Replicas whose round trips differ by less count as equally near, so those of one site share the
/// load.
inline constexpr Duration equal_rtt_margin = 20ms;

struct ReplicaChoice {
  std::uint8_t replica_index = 0;
  /// The nearest of the others.
  std::uint8_t fallback_index = 0;
  /// Each is 0 if no such replica has been chosen.
  std::uint16_t rtt_ms = 0;
  std::uint16_t fallback_rtt_ms = 0;
};

}  // namespace cedarline::peer
