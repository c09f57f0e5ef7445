#pragma once

#include "protocol/attachment/protocol.hpp"
#include "supernode/pool/quota.hpp"

namespace cedarline::supernode {

/// Estimates this peer's share of the clients that have no primary. Each of them reports one second
/// of waiting per second, spread over the peers that it asks, however fast or slowly it retries.
class WaitingMeter {
 public:
  /// Counts a request that found no primary slot here.
  void add_request(const link::RequestHandle& handle, const attachment::AttachRequest& request) {
    if (handle.attempt <= 1) {
      add_request(request);
    }
  }
  void add_request(const attachment::AttachRequest& request) {
    reported_time_ += std::min<Duration>(request.waiting_ms() * 1ms, attachment::waiting_time_max);
  }

  /// Folds the requests of the last `elapsed` into an exponential moving average.
  void update_average(Duration elapsed) {
    constexpr Duration smoothing_time = 1s;
    client_count_ = (client_count_ * to_seconds(smoothing_time) +
                     to_seconds(std::exchange(reported_time_, {}))) /
                    to_seconds(smoothing_time + elapsed);
  }

  /// Returns the estimate over the target of a supernode with `config`.
  double get_load(const SupernodeConfig& config) const {
    return client_count_ / compute_target_count(config);
  }

 private:
  Duration reported_time_{};
  double client_count_ = 0;
};

}  // namespace cedarline::supernode
