#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/causes.hpp"

namespace cedarline::harness::checker {

/// The pool's size and load, `failed_promotions_rate` and `overload_exits`. Load is the number of
/// running clients that name a supernode as their primary, not what the supernode reports.
class SupernodePool : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_time();
  void handle_run_record(const record::PhaseStarted& started);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void handle_record(const Device& device, const record::OverloadExit& exit);
  void handle_record(const Device& device, const record::PrimaryChanged& change);
  void handle_record(const Device& device, const record::SupernodeSampled& sample);
  void handle_status(const Device& device, DeviceStatus previous);
  void add_findings(Findings& findings);

  /// The number of reachable supernodes at the end of each second.
  const std::vector<double>& get_sizes() const { return sizes_; }
  std::uint32_t get_initial_size() const { return initial_size_; }

 private:
  /// One period in the role of a supernode.
  struct Term {
    const Device* device = nullptr;
    Duration promoted_at{};
    /// It began in the measured period.
    bool is_measured = false;
    /// Healthy clients that left since its last traffic sample.
    std::uint32_t lost_client_count = 0;
  };

  void end_term(const Device& device, std::optional<StopCause> stop_cause);
  void add_overload_exit(const Device& device, const char* cause);

  absl::flat_hash_map<DeviceIndex, Term> terms_;
  /// Devices whose latest term already counts as an overload exit.
  absl::flat_hash_set<DeviceIndex> overloaded_devices_;
  std::uint32_t size_ = 0;
  std::uint32_t initial_size_ = 0;
  std::uint32_t size_min_ = 0;
  std::uint64_t observed_term_count_ = 0;
  std::uint64_t promotion_count_ = 0;
  std::uint64_t scripted_end_count_ = 0;
  std::uint64_t failed_promotion_count_ = 0;
  std::uint64_t overload_exit_count_ = 0;
  std::uint64_t load_sum_ = 0;
  std::uint64_t load_sample_count_ = 0;
  std::vector<double> sizes_;
  std::vector<double> mean_loads_;
  std::vector<double> max_loads_;
  CauseTable exit_causes_;
};

}  // namespace cedarline::harness::checker
