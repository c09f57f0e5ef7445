#pragma once

#include <span>

#include "directory/core/witness_candidates.hpp"

namespace cedarline::directory {

enum class Membership : std::uint8_t {
  none,
  /// A member of the predecessor. It has the table, so only a clearly better peer replaces it.
  incumbent,
  /// The same, but any other peer is better.
  failed,
};

struct MemberOption {
  WitnessCandidate candidate;
  Membership membership{};
};

/// Returns the best `count` options with distinct keys, or all if there are fewer. It prefers long
/// uptimes, peers that do not serve, fast uplinks and distinct networks, and requires none of them.
std::vector<MemberOption> select_members(std::span<const MemberOption> options, std::size_t count);

}  // namespace cedarline::directory
