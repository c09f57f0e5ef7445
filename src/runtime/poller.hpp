#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/time.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

class DescriptorWatcher;

/// The epoll set of an EventLoop. It is level-triggered, so waiting again for the same event takes
/// no system call, where Asio makes one for each wait (journal/decisions/runtime.md).
class Poller {
 public:
  /// Throws std::system_error, as does set_events.
  Poller();

  /// Replaces the epoll events of `descriptor`. With 0 it is not in the set.
  void set_events(int descriptor, DescriptorWatcher* watcher, std::uint32_t previous_events,
                  std::uint32_t events);

  /// Blocks until a descriptor is ready, `deadline` has passed or interrupt_wait is called. It may
  /// return earlier, and does not block with TimePoint::min().
  void wait_for_events(TimePoint deadline);
  /// The only method that other threads may call.
  void interrupt_wait();

  /// Notifies the watcher of the next event that the last wait found. Returns false if none is
  /// left.
  bool dispatch_event();
  /// Returns whether the last wait may have left ready descriptors unreported.
  bool has_backlog() const { return has_backlog_; }

 private:
  static constexpr int event_batch_size_max = 1024;

  void arm_timer(TimePoint deadline);

  Descriptor epoll_;
  Descriptor timer_;
  Descriptor interrupter_;
  TimePoint armed_deadline_ = no_deadline;
  bool has_backlog_ = false;
  std::span<epoll_event> pending_events_;
  std::array<epoll_event, event_batch_size_max> events_{};
};

}  // namespace cedarline::runtime
