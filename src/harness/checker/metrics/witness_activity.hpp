#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// The bandwidth of witnesses, and the counters that show whether a run has depended on them.
class WitnessActivity : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::WitnessSampled& sample);
  void handle_record(const Device& device, const record::WitnessRolledBack& rollback);
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void add_findings(Findings& findings) const;

 private:
  /// Returns whether no permit of the directory can be valid at the device, by any route.
  bool is_without_directory(const Device& device) const;

  double sent_bits_ = 0;
  double sampled_milliseconds_ = 0;
  double kbps_max_ = 0;
  std::uint64_t sample_count_ = 0;
  std::uint64_t floor_acknowledgement_count_ = 0;
  std::uint64_t rollback_count_ = 0;
  std::uint64_t ring_count_ = 0;
  std::uint64_t stale_dial_count_ = 0;
};

}  // namespace cedarline::harness::checker
