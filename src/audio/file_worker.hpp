#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/time.hpp"

namespace cedarline::audio {

/// Runs the operations on one file in order, on its own thread, because a disk or a network mount
/// can block without a timeout. No function but the destructor waits for an operation.
class FileWorker {
 public:
  /// Ten seconds of frames.
  static constexpr std::size_t open_operation_count_max = 500;
  static constexpr Duration exit_timeout = 2s;

  FileWorker();
  FileWorker(const FileWorker&) = delete;
  FileWorker& operator=(const FileWorker&) = delete;
  /// Waits up to exit_timeout for the open operations, and then detaches the thread.
  ~FileWorker();

  /// `operation` runs, and is destroyed, on the thread, possibly after the worker's destruction.
  /// It is dropped if open_operation_count_max are open, unless it `is_final`.
  void post_operation(std::function<void()> operation, bool is_final = false);
  std::size_t count_open_operations() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace cedarline::audio
