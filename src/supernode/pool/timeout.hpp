#pragma once

#include <algorithm>

#include "link/link_table.hpp"
#include "overlay/component.hpp"

namespace cedarline::supernode {

/// Returns `count` probe timeouts of a typical path, and at least `minimum`.
inline Duration compute_timeout(const overlay::Context& context, int count, Duration minimum) {
  return std::max(count * context.links.get_typical_rtt().get_retransmit_timeout(), minimum);
}

}  // namespace cedarline::supernode
