#include "supernode/index/group.hpp"

#include <bit>
#include <cmath>

namespace cedarline::presence {

Position get_lease_position(Lease lease) { return mix_bits(to_underlying(lease) >> 16); }

// A large pool has 1.5 to 3 times sqrt(supernode_count) groups, which balances broadcasts against
// checks.
std::uint32_t compute_depth_min(std::size_t supernode_count) {
  constexpr double small_group_size = 16;
  const auto count = static_cast<double>(std::max<std::size_t>(supernode_count, 1));
  const auto group_count = static_cast<std::uint32_t>(
      std::ceil(std::min(count / small_group_size, 1.5 * std::sqrt(count))));
  return std::min<std::uint32_t>(std::bit_width(group_count - 1), depth_max);
}

}  // namespace cedarline::presence
