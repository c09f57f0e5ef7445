#pragma once

#include "harness/checker/metrics/call_occupancy.hpp"
#include "harness/checker/model/call_window.hpp"
#include "harness/checker/model/causes.hpp"

namespace cedarline::harness::checker {

/// `time_to_callable` or `orphan_recovery`, by the purpose of the probes that it follows.
///
/// A sample ends at the ring, not at its dial: a caller keeps trying for seconds, so the time of
/// the dial would hide most of the wait.
class TimeToCallable : public Analyzer {
 public:
  TimeToCallable(const RunState& state, const CallOccupancy& occupancy, CallPurpose purpose)
      : Analyzer(state), occupancy_(occupancy), purpose_(purpose) {}

  void handle_time();
  void handle_record(const Device& device, const record::StartProbeOpened& probe);
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void handle_status(const Device& device, DeviceStatus previous);
  void close_samples();
  void add_findings(Findings& findings);

 private:
  struct Sample {
    /// When the process started, or its primary supernode died.
    Duration start_time = infinite_past;
    Duration start_reachable_time{};
    /// A death before this time may be the one that the opening probe was about.
    Duration restart_deadline = infinite_past;
    Conditions conditions = 0;
    bool is_open = false;
  };

  struct Probe {
    DeviceIndex target = no_device;
    Duration dialed_at{};
  };

  void open_sample(const Device& device, Duration clock_error = {});
  void close_sample(const Device& device, bool is_callable);
  /// Names the step that took most of the time.
  const char* classify_delay(const Device& device, Duration start_time) const;

  const CallOccupancy& occupancy_;
  CallPurpose purpose_;
  /// The latest sample of each probed device.
  absl::flat_hash_map<DeviceIndex, Sample> samples_;
  CallWindow<Probe> probes_{10s};
  SlowSamples durations_;
  bool is_closing_ = false;
  std::uint64_t probe_count_ = 0;
  std::uint64_t interrupted_count_ = 0;
  std::uint64_t never_callable_count_ = 0;
};

}  // namespace cedarline::harness::checker
