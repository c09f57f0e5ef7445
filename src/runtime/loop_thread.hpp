#pragma once

#include <thread>

#include "runtime/event_loop.hpp"

namespace cedarline::runtime {

/// Runs a loop on a new thread. Destruction waits for the callbacks that were posted before it.
class LoopThread {
 public:
  /// `initialize` runs on the thread before any input of the loop.
  explicit LoopThread(
      EventLoop& loop, const std::function<void()>& initialize = [] {})
      : loop_(loop), thread_([&loop, initialize] {
          initialize();
          loop.run();
        }) {}
  ~LoopThread() {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
  }

 private:
  EventLoop& loop_;
  std::thread thread_;
};

}  // namespace cedarline::runtime
