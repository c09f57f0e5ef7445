#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/time.hpp"

namespace cedarline::harness {

/// An operation times out this long after its scheduled time.
inline constexpr Duration answer_deadline = 5s;

/// Logarithmic buckets. A quantile is rounded up, by at most 2%.
class LatencyHistogram {
 public:
  void add_sample(Duration latency);
  void merge_from(const LatencyHistogram& other);
  /// Returns 0 without samples.
  Duration get_quantile(double quantile) const;

 private:
  std::vector<std::uint64_t> counts_;
  std::uint64_t sample_count_ = 0;
  Duration maximum_{};
};

enum class OperationKind : std::uint8_t {
  resume,
  password_sign_in,
  contact_write,
  permit,
  list_read,
  session_read,
  role_report,
};
inline constexpr std::size_t operation_kind_count = 7;
const char* get_kind_name(OperationKind kind);

enum class OperationOutcome : std::uint8_t {
  succeeded,
  refused,  ///< Answered with a retry-after.
  timed_out,
  wrong,
};
inline constexpr std::size_t operation_outcome_count = 4;

class LoadStatistics {
 public:
  void add_operation(OperationKind kind, OperationOutcome outcome, Duration latency);
  /// `lag` is how late the generator started an operation.
  void add_lag(Duration lag) { lag_.add_sample(lag); }
  /// `gap` is the time between two consecutive acknowledgements of writes.
  void add_write_gap(Duration gap) { write_gap_max_ = std::max(write_gap_max_, gap); }
  /// `interval_index` is of the time at which the operation ended.
  void count_success(std::int64_t interval_index) { ++success_counts_[interval_index]; }
  /// For an arrival that found no idle user.
  void count_skipped_arrival() { ++skipped_count_; }
  /// These two are for what an emulated supernode has answered.
  void count_notice() { ++notice_count_; }
  void count_directive() { ++directive_count_; }
  void merge_from(const LoadStatistics& other);

  std::uint64_t count_operations(OperationOutcome outcome) const;
  nlohmann::json to_json() const;

 private:
  struct KindStatistics {
    std::array<std::uint64_t, operation_outcome_count> counts{};
    /// Of all outcomes.
    LatencyHistogram latency;
  };

  std::array<KindStatistics, operation_kind_count> kinds_;
  std::map<std::int64_t, std::uint64_t> success_counts_;
  LatencyHistogram lag_;
  Duration write_gap_max_{};
  std::uint64_t skipped_count_ = 0;
  std::uint64_t notice_count_ = 0;
  std::uint64_t directive_count_ = 0;
};

}  // namespace cedarline::harness
