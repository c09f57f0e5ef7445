#pragma once

#include <cstdint>

namespace cedarline::peer {

struct ReplicaChoice {
  std::uint8_t replica_index = 0;
  /// 0 if no replica has been chosen.
  std::uint16_t rtt_ms = 0;
};

}  // namespace cedarline::peer
