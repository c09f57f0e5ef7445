#pragma once

#include <map>

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Samples what a supernode or an idle client sends, and charges a relay's uplink for the muted
/// calls that it carries.
class TrafficMeter {
 public:
  explicit TrafficMeter(Device& device);

  /// The current interval is not that of an idle client.
  void mark_active() { is_idle_ = false; }

  void handle_relay_charge(DeviceIndex caller, const host_message::RelayCharge& charge);
  void handle_timeout(bool is_serving);
  TimePoint poll_timeout() const;

 private:
  struct Charge {
    TimePoint expiry;
    std::uint32_t kbps = 0;
  };

  void update_background_load();

  Device& device_;
  TimePoint interval_start_;
  TrafficCounters counters_at_start_;
  bool is_idle_ = false;
  /// By caller.
  std::map<DeviceIndex, Charge> charges_;
};

}  // namespace cedarline::harness
