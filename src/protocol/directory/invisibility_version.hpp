// An invisibility version orders a user's changes to and from `invisible`: the Epoch of the latest
// choice, followed by a count of that process's changes. A device whose version is below that of
// the directory or the witnesses has been rolled back, and may have lost an `invisible`
// (models/invisibility.pml).
#pragma once

#include <algorithm>

#include "base/epoch.hpp"

namespace cedarline::directory {

enum class InvisibilityVersion : std::uint64_t {};

/// The later changes of one process share the highest count.
inline constexpr int invisibility_count_bit_count = 11;
inline constexpr std::uint64_t invisibility_count_max = (1U << invisibility_count_bit_count) - 1;

constexpr InvisibilityVersion make_invisibility_version(Epoch epoch, std::uint64_t count = 1) {
  return InvisibilityVersion{(to_underlying(epoch) << invisibility_count_bit_count) |
                             std::min(count, invisibility_count_max)};
}

/// Returns whether `version` stands for a change in that login. A login reads the account's choice,
/// so the changes of other logins say nothing about it.
constexpr bool is_change_of_login(InvisibilityVersion version, std::uint32_t login_epoch) {
  return (to_underlying(version) & invisibility_count_max) != 0 &&
         get_login_epoch(Epoch{to_underlying(version) >> invisibility_count_bit_count}) ==
             login_epoch;
}

}  // namespace cedarline::directory
