#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// How long a login waits that replaces a session: from its `sign_in` to `signed_in`, less the time
/// in which the device is frozen or cut off. A login that is refused for good has no sample.
class TakeoverWait : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::CommandSent& command);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void close_samples();
  void add_findings(Findings& findings) const;

 private:
  void close_sample(const Device& device, bool is_granted);

  /// The reachable time of each waiting device at its command.
  absl::flat_hash_map<DeviceIndex, Duration> start_times_;
  std::vector<WaitSample> waits_;
};

}  // namespace cedarline::harness::checker
