// Proves the intervals in which no core of this machine ran, as when its hypervisor stops it.
//
// Each core has a real-time thread that only wakes every few milliseconds. The run's own load
// cannot delay such a thread, so an interval in which none of them woke is not the run's doing.
#pragma once

#include <atomic>
#include <optional>

#include "harness/swarm/run_plan.hpp"
#include "harness/swarm/worker_table.hpp"

namespace cedarline::harness {

inline constexpr Duration freeze_poll_interval = 10ms;

struct FreezeInterval {
  TimePoint start;
  TimePoint end;
};

/// Shared by the threads of all cores. It takes no lock, which a stopped core could hold.
class FreezeDetector {
 public:
  explicit FreezeDetector(TimePoint now) : last_wake_time_(now) {}

  /// Returns the freeze that this wake-up ends, to one thread only.
  std::optional<FreezeInterval> add_wake_up(TimePoint now);

 private:
  std::atomic<TimePoint> last_wake_time_;
};

/// Records the machine's freezes until the run has finished. Without the privilege for real-time
/// scheduling it says so on stderr and records none.
void run_freeze_monitor(const RunPlan& plan, TimePoint measurement_start,
                        const RunControl& control);

}  // namespace cedarline::harness
