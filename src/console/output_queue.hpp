// The output of a program that must keep working while nobody reads it.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "runtime/event_loop.hpp"
#include "runtime/loop_thread.hpp"

namespace cedarline::console {

/// Prints in order on its own thread. Posting is thread-safe and never waits; a full queue drops
/// the text. Destruction waits for the reader as print_line does.
class OutputQueue {
 public:
  void post_line(std::string line);
  void post_warning(std::string message);

 private:
  void post_write(std::function<void()> write);

  std::atomic<std::size_t> queued_count_ = 0;
  std::atomic<std::size_t> dropped_count_ = 0;
  runtime::EventLoop loop_;
  runtime::LoopThread thread_{loop_};
};

}  // namespace cedarline::console
