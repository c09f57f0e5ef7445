#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

namespace cedarline::runtime {

/// Handles signals on a thread of its own, where callbacks need not be async-signal-safe.
class SignalThread {
 public:
  SignalThread();
  ~SignalThread();

  /// Calls `callback` for each delivery of one of `signal_numbers` to the process.
  void watch_signals(std::initializer_list<int> signal_numbers, std::function<void(int)> callback);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cedarline::runtime
