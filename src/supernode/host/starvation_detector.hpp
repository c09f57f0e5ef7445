#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::supernode {

/// Finds a client that keeps asking a peer that does not serve, and has no attachment meanwhile.
/// It follows one client at a time.
class StarvationDetector {
 public:
  void add_detached_request(TimePoint now, UserId user) {
    if (now >= last_request_time_ + request_gap_max) {
      user_ = user;
      first_request_time_ = now;
    }
    if (user == user_) {
      last_request_time_ = now;
    }
  }

  bool is_client_starved(TimePoint now) const {
    return now < last_request_time_ + request_gap_max &&
           last_request_time_ >= first_request_time_ + starvation_time_min;
  }

 private:
  /// A refusal's longest retry time, and a detached client's longest back-off.
  static constexpr Duration request_gap_max = 13s;
  /// A client that loses every supernode in a storm has a new one sooner.
  static constexpr Duration starvation_time_min = 6s;

  UserId user_{};
  TimePoint first_request_time_ = TimePoint::min();
  TimePoint last_request_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
