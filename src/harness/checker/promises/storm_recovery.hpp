#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// 95% of restarting clients are signed in within 10 minutes of their start. A client that is not
/// signed in when the drain ends counts as late. One that stops earlier counts like those that
/// waited longer, and as late if none did. Also gives `time_to_sign_in_p95`.
class StormRecovery : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::Started& started);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void close_samples();
  void add_findings(Findings& findings);

 private:
  void add_sample(const Device& device, double seconds);

  absl::flat_hash_map<DeviceIndex, const Device*> restarted_devices_;
  std::vector<WaitSample> sign_in_times_;
  /// The devices that stopped before their sign-in, with the seconds that each had waited.
  std::vector<std::pair<const Device*, double>> departures_;
  PromiseResult result_{"storm_recovery"};
};

}  // namespace cedarline::harness::checker
