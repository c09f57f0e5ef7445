#pragma once

#include "base/rate_limiter.hpp"
#include "peer/call/path_set.hpp"

namespace cedarline::peer {

/// Decides when to probe the direct path, and at which addresses.
class HolePuncher {
 public:
  using TargetList = absl::InlinedVector<Address, 2>;

  explicit HolePuncher(PathSet& paths)
      : paths_(paths),
        path_(*paths.find_path(PathId::direct)),
        relayed_rtt_(paths.get_typical_rtt()) {}

  /// Probes for a short time, or until a probe is answered.
  void start_punch(TimePoint now) { start_time_ = now; }
  /// Makes the next probe of a running punch due at once, because its state is urgent.
  void expedite_probe() { is_probe_urgent_ = true; }
  TimePoint get_start_time() const { return start_time_; }

  /// Sets the address that the other end advertises.
  void set_advertised_address(TimePoint now, const Address& address);
  /// Sets the source of an authenticated direct packet. Behind a symmetric NAT it differs.
  void set_source_address(TimePoint now, const Address& address);

  /// Returns the addresses to probe now. A failed punch is repeated only while the call
  /// `has_audio`.
  TargetList poll_targets(Schedule& schedule, bool has_audio);

 private:
  const PathSet& paths_;
  Path& path_;
  const RttEstimator& relayed_rtt_;
  Address advertised_address_;
  Address source_address_;
  TimePoint start_time_ = never;
  TimePoint probe_time_ = never;
  bool is_probe_urgent_ = false;
  RateLimiter limiter_;
};

}  // namespace cedarline::peer
