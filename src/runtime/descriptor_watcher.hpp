#pragma once

#include <functional>

#include "runtime/event_loop.hpp"

namespace cedarline::runtime {

/// Waits for a socket, pipe or pidfd to become ready. The descriptor outlives the watcher. No
/// callback runs after the watcher is destroyed, and a callback may destroy it.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  /// Each calls `callback` once, when the descriptor is ready or has failed.
  void wait_until_readable(std::function<void()> callback);
  void wait_until_writable(std::function<void()> callback);
  /// Also removes the descriptor from the epoll set.
  void cancel_waits();

 private:
  friend class Poller;

  void set_events(std::uint32_t events);
  void handle_events(std::uint32_t events);

  Poller& poller_;
  int descriptor_;
  /// Those that are registered with epoll.
  std::uint32_t events_ = 0;
  std::function<void()> on_readable_;
  std::function<void()> on_writable_;
};

}  // namespace cedarline::runtime
