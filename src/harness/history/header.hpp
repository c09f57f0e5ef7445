#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace cedarline::harness {

/// An output directory holds the merged history under this name, or one file for each process,
/// `parts/NAME.jsonl.zst`.
inline constexpr std::string_view history_file_name = "history.jsonl.zst";
inline constexpr std::string_view parts_directory_name = "parts";

inline constexpr std::uint32_t history_version = 1;
inline constexpr std::uint32_t hosts_max = 10'000;
/// Bounds times and clock offsets, so that their sums and differences cannot overflow.
inline constexpr Duration history_time_max = 2'000'000'000s;

struct HostClock {
  std::uint32_t host_index = 0;
  Duration offset{};
  Duration error_bound{};
};

/// The first line of a history file.
struct HistoryHeader {
  std::size_t get_recorded_host_count() const {
    return merged_hosts.empty() ? 1 : merged_hosts.size();
  }

  /// `storm`, `simulate` or `swarm`.
  std::string runner;
  /// Scenario::resolved_toml. A part may leave it empty if another part of the run has it.
  std::string scenario;
  std::uint32_t host_index = 0;
  std::uint32_t host_count = 1;
  /// Added to this file's times, it gives the run's reference time within ± clock_error_bound.
  Duration clock_offset{};
  Duration clock_error_bound{};
  /// Only in a merged history, whose times are already corrected: the hosts that it covers.
  std::vector<HostClock> merged_hosts;
};

/// Returns one line of JSON, without the line break.
std::string format_header(const HistoryHeader& header);

/// Throws InputError.
HistoryHeader parse_header(std::string_view line);

}  // namespace cedarline::harness
