#pragma once

#include <deque>

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// Invalidates a run whose calls prove that two hosts' clocks differ by more than their bounds: a
/// caller cannot connect before the callee answers.
class ClockAgreement : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_time();
  void handle_record(const Device& device, const record::CallConnected& connected);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void add_findings(Findings& findings) const;

 private:
  struct Connection {
    const Device* device = nullptr;
    Duration time{};
  };

  /// The first end of each recent call to connect.
  absl::flat_hash_map<CallId, Connection> connections_;
  std::deque<std::pair<Duration, CallId>> expiry_times_;
  Duration difference_max_{};
};

}  // namespace cedarline::harness::checker
