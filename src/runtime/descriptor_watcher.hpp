#pragma once

#include <functional>
#include <memory>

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

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace cedarline::runtime
