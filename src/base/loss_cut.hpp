// What `restore` or `recover` has kept, so that a client can tell whether its lists were lost.
#pragma once

#include <cstdint>

namespace cedarline {

/// A position counts the log's revisions in units of this many, and so fits 32 bits.
inline constexpr std::uint64_t revisions_per_position = 256;

/// Returns the lowest position that includes `revision`.
constexpr std::uint32_t get_log_position(std::uint64_t revision) {
  return static_cast<std::uint32_t>(revision / revisions_per_position + 1);
}

struct LossCut {
  /// The epoch floor of the data that was kept.
  std::uint32_t previous_floor = 0;
  /// The first position that may have lost a change; 0 if the loss recorded none.
  std::uint32_t first_lost_position = 0;

  /// Whether a change that was made under `floor`, at or before `position`, may be lost. Histories
  /// reuse positions, so one of another floor says nothing.
  bool may_have_lost(std::uint32_t floor, std::uint32_t position) const {
    return first_lost_position != 0 && (floor != previous_floor || position >= first_lost_position);
  }
};

}  // namespace cedarline
