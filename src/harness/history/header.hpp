#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace cedarline::harness {

/// An output directory holds the merged history under this name, or one file for each process,
/// `parts/NAME.jsonl.zst`.
inline constexpr std::string_view history_file_name = "history.jsonl.zst";
inline constexpr std::string_view parts_directory_name = "parts";

/// The first line of a history file.
struct HistoryHeader {
  /// `storm`, `simulate` or `swarm`.
  std::string runner;
  /// Scenario::resolved_toml. A part may leave it empty if another part of the run has it.
  std::string scenario;
  std::uint32_t host_index = 0;
  std::uint32_t host_count = 1;
  /// Added to this file's times, it gives the run's reference time within ± clock_error_bound.
  Duration clock_offset{};
  Duration clock_error_bound{};
};

}  // namespace cedarline::harness
