#pragma once

#include <functional>

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "overlay/services.hpp"

namespace cedarline::peer {

/// One-shot callbacks, in order of time and then of scheduling.
class TimerQueue {
 public:
  void schedule_callback(TimePoint time, std::function<void(TimePoint now)> callback) {
    callbacks_.get_mutable().emplace(time, std::move(callback));
  }

  /// Fails a request without calling back from within the call that made it.
  template <typename Value>
  void schedule_failure(TimePoint time, overlay::Callback<Value> callback,
                        tl::unexpected<Error> error) {
    schedule_callback(time, [callback = std::move(callback),
                             error = std::move(error)](TimePoint now) { callback(now, error); });
  }

  void handle_timeout(TimePoint now) {
    while (poll_timeout() <= now) {
      auto& callbacks = callbacks_.get_mutable();
      callbacks.extract(callbacks.begin()).mapped()(now);
    }
    callbacks_.reset_if_empty();
  }

  TimePoint poll_timeout() const {
    return callbacks_->empty() ? no_deadline : callbacks_->begin()->first;
  }

 private:
  Lazy<absl::btree_multimap<TimePoint, std::function<void(TimePoint now)>>> callbacks_;
};

}  // namespace cedarline::peer
