#pragma once

#include "harness/checker/metrics/client_counts.hpp"

namespace cedarline::harness::checker {

/// Decides whether the run is valid, which promises its faults leave in scope, and the verdict. It
/// runs after every other analyzer.
class VerdictRules : public Analyzer {
 public:
  VerdictRules(const RunState& state, const HistoryHeader& header, const ClientCounts& clients);

  /// Sees every record, with its time as recorded and its device if that has started.
  void validate_record(const Record& record, const Device* device);

  void handle_run_record(const record::ProcessSampled& sample);
  void handle_run_record(const record::ActionsDelayed& delayed);
  void handle_run_record(const record::MachineFrozen& frozen);
  void handle_run_record(const record::VerificationsReused& reused) {
    reused_verification_count_ += reused.count;
  }
  void handle_run_record(const record::DirectoryFaultChanged& change);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void handle_record(const Device& device, const record::WitnessRolledBack& rollback);
  void add_findings(Findings& findings);

 private:
  /// Counts one defect of the history or of a process, and keeps the first few messages.
  void add_defect(const std::string& message);
  void add_invalid_reasons(std::vector<std::string>& reasons) const;
  /// Returns an empty string if the promise is judged.
  std::string find_not_judged_reason(std::string_view promise_id) const;

  const ClientCounts& clients_;
  std::size_t host_count_;
  std::size_t recorded_host_count_;
  std::uint64_t record_count_ = 0;
  std::uint64_t defect_count_ = 0;
  std::vector<std::string> defects_;
  std::uint64_t action_count_ = 0;
  std::uint64_t late_action_count_ = 0;
  std::uint64_t reused_verification_count_ = 0;
  std::uint64_t freeze_count_ = 0;
  std::uint64_t frozen_ms_ = 0;
  std::uint32_t freeze_max_ms_ = 0;
  std::uint32_t lag_max_ms_ = 0;
  std::uint32_t whole_run_lag_max_ms_ = 0;
  std::set<DeviceIndex> rolled_back_witnesses_;
  /// Each describes the first fault that went beyond a minority, or is empty.
  std::string faulted_majority_reason_;
  std::string faulty_disk_majority_reason_;
};

}  // namespace cedarline::harness::checker
