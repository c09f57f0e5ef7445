#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// How long a restarted device waits for the grant of its resume, which `signed_in` may precede by
/// hours. The wait starts again when the directory regains its quorum, and leaves out the time in
/// which the device is frozen or cut off.
class ResumeWait : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_run_record(const record::DirectoryFaultChanged& change);
  void handle_record(const Device& device, const record::AttemptStarted& attempt);
  void handle_record(const Device& device, const record::ResumeGranted& grant);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::Superseded& superseded);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void close_samples();
  void add_findings(Findings& findings) const;

 private:
  void close_sample(const Device& device, bool is_granted);

  /// The reachable time of each waiting device when its wait began.
  absl::flat_hash_map<DeviceIndex, Duration> start_times_;
  std::vector<WaitSample> waits_;
  bool has_quorum_ = true;
};

}  // namespace cedarline::harness::checker
