#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace cedarline::peer {

/// Replicas whose round trips differ by less count as equally near, so those of one site share the
/// load.
inline constexpr Duration equal_rtt_margin = 20ms;

struct ReplicaChoice {
  std::uint8_t replica_index = 0;
  /// 0 if no replica has been chosen.
  std::uint16_t rtt_ms = 0;
};

}  // namespace cedarline::peer
