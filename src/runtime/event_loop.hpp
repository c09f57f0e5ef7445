#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>

#include "runtime/clock.hpp"

namespace cedarline::runtime {

class Poller;

/// Runs callbacks on one thread. Only post() and stop() may be called from other threads. The loop
/// outlives everything that is constructed with it. An exception from a callback leaves run().
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  /// Each returns after stop(), even one that came before the call, and may be called again.
  /// With a `tick`, nothing wakes the thread while a timer is due within that time, so a loop whose
  /// timers all fall on ticks handles its input in batches.
  void run(std::optional<Duration> tick = std::nullopt);
  void run_for(Duration duration);
  void stop();

  void post(std::function<void()> callback);

  /// Calls `callback` on the loop for each delivery of one of `signal_numbers` to the process.
  void watch_signals(std::initializer_list<int> signal_numbers,
                     const std::function<void(int)>& callback);

 private:
  friend class DescriptorWatcher;
  friend class Timer;
  struct State;

  Poller& get_poller();

  std::unique_ptr<State> state_;
};

/// A one-shot timer on CLOCK_BOOTTIME. It may be set or destroyed from its own callback.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void(TimePoint now)> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  /// Replaces the deadline; no_deadline cancels it. A past deadline fires on the next iteration.
  void set_deadline(TimePoint deadline);
  TimePoint get_deadline() const { return deadline_; }

 private:
  friend class EventLoop;
  EventLoop& loop_;
  std::function<void(TimePoint)> callback_;
  TimePoint deadline_ = no_deadline;
  /// Its position in the queue of the loop: the due time, then the order of setting.
  std::pair<TimePoint, std::uint64_t> queue_key_;
};

}  // namespace cedarline::runtime
