// The choice between UDP and TCP, for directory requests, links, call signals and relays.
#pragma once

#include <span>

#include "base/address.hpp"
#include "base/rate_limiter.hpp"
#include "base/rtt_estimator.hpp"
#include "base/time.hpp"

namespace cedarline::link {

enum class ServerKind : std::uint8_t { replica, supernode, relay };

/// A server is tried over one protocol, and over both once it has been silent for too long. That
/// delay is longer while UDP is known to work. Answers of replicas set the preferred protocol.
class ProtocolSelector {
 public:
  /// `typical_rtt` outlives the selector.
  explicit ProtocolSelector(const RttEstimator& typical_rtt) : typical_rtt_(typical_rtt) {}

  /// Returns what to try first with a server that has not answered: udp or tcp.
  Protocol get_preferred_protocol() const { return preferred_protocol_; }
  void set_preferred_protocol(Protocol protocol) { preferred_protocol_ = protocol; }

  /// Returns the protocols for a datagram to a server that has been tried over `protocol` for
  /// `unanswered_duration`.
  std::span<const Protocol> select_protocols(TimePoint now, ServerKind server, Protocol protocol,
                                             Duration unanswered_duration) const;

  /// The same for a hello within the SendBudget, which uses both protocols at a limited rate.
  /// `is_last_hello` if the budget is unlikely to let its link send another.
  std::span<const Protocol> select_budgeted_protocols(TimePoint now, Duration unanswered_duration,
                                                      bool is_last_hello);

  void handle_supernode_answer(TimePoint now, Protocol protocol);
  /// Returns whether UDP is no longer known to work, for a link that last received at
  /// `receive_time`. Only a new handshake would then try TCP.
  bool has_udp_expired(TimePoint now, TimePoint receive_time) const;
  /// Until a supernode next answers over UDP, TCP is tried as early as at a start.
  void suspect_udp_block() { supernode_udp_expiry_ = TimePoint::min(); }
  /// Also holds after a route change.
  bool is_udp_block_suspected() const { return supernode_udp_expiry_ == TimePoint::min(); }

  /// Returns whether a replica must be probed over UDP, since TCP may have answered first by
  /// chance.
  [[nodiscard]] bool handle_replica_answer(TimePoint now, Protocol protocol);
  void handle_udp_probe_timeout() { has_replica_udp_ = false; }

  /// The new path may block UDP although the old one passed it, or the reverse.
  void handle_route_change() {
    supernode_udp_expiry_ = next_probe_time_ = TimePoint::min();
    has_replica_udp_ = false;
    fallback_limiter_ = {};
  }

 private:
  const RttEstimator& typical_rtt_;
  /// A firewall may treat replicas and supernodes differently, so UDP is confirmed for each apart.
  TimePoint supernode_udp_expiry_;
  TimePoint next_probe_time_ = TimePoint::min();
  RateLimiter fallback_limiter_;
  bool has_replica_udp_ = false;
  Protocol preferred_protocol_ = Protocol::udp;
};

}  // namespace cedarline::link
