#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// The timeline of how many clients should be callable, are signed in, and are attached.
class ClientCounts : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_time();
  void handle_run_record(const record::PhaseStarted& started);
  void handle_status(const Device& device, DeviceStatus previous);
  void add_findings(Findings& findings);

  /// Of clients that were signed in when the measured period began.
  std::uint64_t get_initial_online_count() const { return initial_online_count_; }

 private:
  std::uint32_t available_count_ = 0;
  std::uint32_t online_count_ = 0;
  std::uint32_t attached_count_ = 0;
  std::uint32_t initial_online_count_ = 0;
  std::vector<double> available_counts_;
  std::vector<double> online_counts_;
  std::vector<double> attached_counts_;
};

}  // namespace cedarline::harness::checker
