#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace cedarline::peer {

/// Delays the delivery of a peer's events and replies, in their order, until some writes have
/// ended. The peer itself does not wait.
class OutputBuffer {
 public:
  /// It lasts until flush_output, or until every callback of add_write has been called.
  void start_buffering() {
    flush_output();
    state_ = std::make_shared<State>();
  }
  bool is_buffering() const { return state_ != nullptr; }
  bool has_open_writes() const { return state_ && state_->open_write_count > 0; }

  /// Both require is_buffering. Add every write before the first is started.
  std::function<void(TimePoint now)> add_write() {
    ++state_->open_write_count;
    return [this, weak_state = std::weak_ptr(state_)](TimePoint /*now*/) {
      if (!weak_state.expired() && --state_->open_write_count == 0) {
        flush_output();
      }
    };
  }
  void add_delivery(std::function<void()> delivery) {
    state_->deliveries.push_back(std::move(delivery));
  }

  void flush_output() {
    if (const auto state = std::exchange(state_, nullptr)) {
      for (const auto& deliver : state->deliveries) {
        deliver();
      }
    }
  }

 private:
  struct State {
    std::vector<std::function<void()>> deliveries;
    int open_write_count = 0;
  };

  /// Shared only so that the callback of a write can detect a flush.
  std::shared_ptr<State> state_;
};

}  // namespace cedarline::peer
