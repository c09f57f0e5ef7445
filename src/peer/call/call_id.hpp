#pragma once

#include "base/random.hpp"
#include "cedarline/types.hpp"

namespace cedarline::peer {

/// A JSON number holds every id below it.
inline constexpr std::uint64_t call_id_limit = std::uint64_t{1} << 53;

inline CallId draw_call_id(Random& random) {
  return CallId{1 + random.draw_below(call_id_limit - 1)};
}

}  // namespace cedarline::peer
