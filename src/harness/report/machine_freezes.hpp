// Turns the proven freezes of machines (swarm/freeze_monitor.hpp) into freezes of their devices.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "harness/history/record.hpp"

namespace cedarline::harness {

/// Passes a run's records on, and for each MachineFrozen:
/// - adds FreezeChanged for each running device of that machine, at its start and end. One of at
///   most 3 s is marked as brief;
/// - subtracts it from the lag of that machine's ActionsDelayed.
/// A record from the machine ends its freeze at once, because it shows that something ran there.
class MachineFreezeSink final : public RecordSink {
 public:
  /// `output` outlives this object.
  explicit MachineFreezeSink(RecordSink& output) : output_(output) {}

  void add_record(const Record& record) override;

 private:
  struct Interval {
    Duration start{};
    Duration end{};
  };

  struct Machine {
    std::vector<DeviceIndex> devices;
    /// In order of time.
    std::vector<Interval> freezes;
    bool is_frozen = false;
    /// Of the latest freeze.
    bool is_freeze_brief = false;
  };

  struct Device {
    std::uint32_t host = 0;
    bool has_process = false;
    /// By the scenario's own events.
    bool is_suspended = false;
  };

  void begin_freeze(std::uint32_t host, Interval interval);
  /// Does nothing if the machine is not frozen.
  void end_freeze(std::uint32_t host, Duration time);
  void write_freeze_changes(const Machine& machine, Duration time);
  void update_device(const Record& record);
  /// Returns the time since `start` for which the machine was frozen.
  Duration get_frozen_time(std::uint32_t host, Duration start);

  RecordSink& output_;
  std::unordered_map<std::uint32_t, Machine> machines_;
  std::unordered_map<DeviceIndex, Device> devices_;
  /// The host of each freeze in progress, by the time of its end.
  std::multimap<Duration, std::uint32_t> freeze_ends_;
};

}  // namespace cedarline::harness
