#pragma once

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Has other hosts dial this one, from its start or the death of its primary until a dial rings.
/// The target drives the probe because only it knows these times.
class ProbeTarget {
 public:
  explicit ProbeTarget(Device& device) : device_(device) {}

  /// Does nothing outside the sample or the measured period, or while a probe is open.
  void open_probe(CallPurpose purpose);
  /// An open probe dials at once, and again at the shortest interval.
  void restart_dials();
  void close_probe() { next_dial_ = no_deadline; }
  bool is_open() const { return next_dial_ != no_deadline; }

  void handle_success(const host_message::ProbeSucceeded& success, bool has_call);
  void handle_probe_ring();
  void handle_timeout();
  TimePoint poll_timeout() const { return next_dial_; }

 private:
  std::uint32_t get_probe_number() const;

  Device& device_;
  TimePoint open_time_;
  TimePoint first_dial_time_;
  TimePoint next_dial_ = no_deadline;
  CallPurpose purpose_{};
  bool has_rung_ = false;
};

/// Sends `request` to a random host, unless it has reached its hop limit.
void forward_probe_request(Device& device, host_message::ProbeRequest request);

}  // namespace cedarline::harness
