#pragma once

#include <vector>

#include "base/rate_limiter.hpp"
#include "peer/call/call_context.hpp"

namespace cedarline::peer {

/// Many firewalls allow only this port.
inline constexpr std::uint16_t https_port = 443;

/// Draws samples of the pool from the directory, and keeps the supernodes on https_port. A
/// relay-only callee needs them for a caller behind such a firewall, whose own it must not trust.
class HttpsRelayFinder {
 public:
  explicit HttpsRelayFinder(CallContext& context) : context_(context), callbacks_(context) {}

  /// Does nothing while a request is open, or beyond the rate limit.
  void request_sample(TimePoint now);
  /// The newest last.
  const std::vector<Address>& get_supernodes() const { return supernodes_; }

 private:
  void handle_sample(TimePoint now, const Result<overlay::PoolSample>& sample);

  CallContext& context_;
  CallbackScope callbacks_;
  RateLimiter limiter_;
  bool is_request_open_ = false;
  std::vector<Address> supernodes_;
};

}  // namespace cedarline::peer
