#pragma once

#include <mutex>
#include <utility>

namespace cedarline::directory {

/// A value that threads share by copying it in and out.
template <typename Value>
class Guarded {
 public:
  Value load() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

  void store(Value value) {
    const std::scoped_lock lock(mutex_);
    std::swap(value_, value);
  }

  template <typename Modifier>
  void modify(const Modifier& modifier) {
    const std::scoped_lock lock(mutex_);
    modifier(value_);
  }

 private:
  mutable std::mutex mutex_;
  Value value_{};
};

}  // namespace cedarline::directory
