#pragma once

#include <memory>

#include "overlay/services.hpp"

namespace cedarline::presence {

/// One find_user call. It asks the next supernode whenever the previous is slow or refuses.
class LocationLookup : public std::enable_shared_from_this<LocationLookup> {
 public:
  LocationLookup(TimePoint now, link::Port& port, const RttEstimator& typical_rtt,
                 overlay::AddressList supernodes, UserId user,
                 overlay::Callback<overlay::Location> callback);

  void handle_timeout(TimePoint now);
  /// Returns no_deadline once the callback has been called.
  TimePoint poll_timeout() const { return timeout_; }

 private:
  /// Two round trips: to the next supernode, and on to a member.
  Duration compute_hedge_delay(TimePoint now);
  void handle_response(TimePoint now, std::optional<ByteView> payload);
  void finish_lookup(TimePoint now, Result<overlay::Location> result);

  link::Port& port_;
  Duration member_timeout_;
  /// Those not yet asked.
  overlay::AddressList supernodes_;
  UserId user_;
  overlay::Callback<overlay::Location> callback_;
  TimePoint deadline_;
  TimePoint timeout_;
};

}  // namespace cedarline::presence
