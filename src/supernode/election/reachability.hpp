#pragma once

#include <span>

#include <absl/container/btree_map.h>

#include "base/rate_limiter.hpp"
#include "overlay/component.hpp"

namespace cedarline::supernode {

/// Tests whether strangers can reach this peer, and helps others with their tests. A NAT admits
/// replies from any host that the peer has sent to, so the request reaches each dialer through an
/// intermediary, and the peer never contacts the dialer itself.
class Reachability final : private link::Handler {
 public:
  explicit Reachability(overlay::Context& context);

  bool is_reachable() const { return is_reachable_; }
  /// Returns whether several rounds in a row were delivered and brought no dial-back.
  bool is_unreachable() const;
  /// Returns whether the last round had too few other peers for a test.
  bool lacks_partners() const { return lacks_partners_; }
  bool is_round_due(TimePoint now) const { return dial_backs_.empty() && now >= next_round_time_; }

  /// `contacted` are peers that this one may have sent to lately. They serve as intermediaries
  /// only.
  void start_round(TimePoint now, std::vector<Address> partners,
                   std::span<const Address> contacted);

  /// Excludes `peer` from the dialers for as long as a NAT may remember it.
  void record_contact(TimePoint now, const Address& peer);

  /// Sets the verdict that holds until new rounds decide, as after a change of the public address.
  void reset_verdict(TimePoint now, bool is_reachable);

  /// Takes the datagrams of wire::Family::reachability.
  void handle_datagram(const Endpoint& source, ByteView datagram);

  /// Call about once a second during a round.
  void handle_tick(TimePoint now);

 private:
  struct DialBack {
    Address dialer;
    std::uint64_t nonce = 0;
    bool has_arrived = false;
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  void request_dial_back(TimePoint now, const Address& intermediary, const Address& dialer);
  void finish_round(TimePoint now);
  std::size_t count_arrivals() const;
  std::size_t get_required_arrival_count() const;

  overlay::Context& context_;
  link::Port port_;
  /// Of the open round.
  std::vector<DialBack> dial_backs_;
  absl::btree_map<Address, TimePoint> contact_times_;
  TimePoint round_deadline_;
  TimePoint next_round_time_ = TimePoint::min();
  RateLimiter assistance_limiter_;
  /// Rounds in a row that did not confirm reachability, and that brought no dial-back at all.
  std::uint8_t retry_count_ = 0;
  std::uint8_t silent_round_count_ = 0;
  bool is_round_delivered_ = false;
  bool is_reachable_ = false;
  bool lacks_partners_ = false;
};

}  // namespace cedarline::supernode
