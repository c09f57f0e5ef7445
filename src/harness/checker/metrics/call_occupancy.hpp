#pragma once

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// Tracks when each device had a call of its own, to verify that a busy reply is the callee's.
class CallOccupancy : public Analyzer {
 public:
  /// How long after an interval was_busy can be asked about it.
  static constexpr Duration retention = 30s;

  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::Stopped& stopped);

  /// Whether `device` was dialling, ringing or connected at any time from `start` to `end`.
  bool was_busy(const Device& device, Duration start, Duration end) const;

 private:
  struct Interval {
    CallId call{};
    Duration start{};
    Duration end = infinite_future;
  };

  void open_interval(const Device& device, CallId call);
  /// Without `call`, it closes all.
  void close_intervals(const Device& device, std::optional<CallId> call);

  absl::flat_hash_map<DeviceIndex, absl::InlinedVector<Interval, 1>> intervals_;
};

}  // namespace cedarline::harness::checker
