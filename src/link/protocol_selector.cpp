#include "link/protocol_selector.hpp"

#include <algorithm>
#include <array>

#include "base/constants.hpp"

namespace cedarline::link {
namespace {

/// Longer than the keepalive interval of an attached client.
constexpr Duration supernode_udp_lifetime = 10s;
/// A TCP connection costs a silent pool far more than a datagram, and the client a descriptor. The
/// burst covers a client's attachments, and an answer over the other protocol restores it.
constexpr Rate fallback_rate{.units_per_second = 0.25, .burst_units = attachments_max};
constexpr Duration udp_probe_interval = 60s;

constexpr std::array both_protocols{Protocol::udp, Protocol::tcp};

/// Returns the silence after which both protocols are used, in retransmission timeouts.
double get_fallback_timeout_count(ServerKind server, bool is_udp_confirmed) {
  if (!is_udp_confirmed) {
    // A device's first request must find the protocol, and the nearest replica answers early.
    return server == ServerKind::replica ? 0.5 : 2;
  }
  // A silent supernode is most likely dead or overloaded, and a TCP connection would only add to
  // its load. A call cannot wait that long for its relay or its permit.
  return server == ServerKind::supernode ? 32 : 3;
}

}  // namespace

std::span<const Protocol> ProtocolSelector::select_protocols(TimePoint now, ServerKind server,
                                                             Protocol protocol,
                                                             Duration unanswered_duration) const {
  const bool is_udp = protocol == Protocol::udp;
  const bool is_udp_confirmed =
      is_udp && (server == ServerKind::replica ? has_replica_udp_ : now < supernode_udp_expiry_);
  if (unanswered_duration >= get_fallback_timeout_count(server, is_udp_confirmed) *
                                 typical_rtt_.get_retransmit_timeout()) {
    return both_protocols;
  }
  return std::span(both_protocols).subspan(is_udp ? 0 : 1, 1);
}

std::span<const Protocol> ProtocolSelector::select_budgeted_protocols(TimePoint now,
                                                                      Duration unanswered_duration,
                                                                      bool is_last_hello) {
  const bool is_fallback_due =
      (is_last_hello && now >= supernode_udp_expiry_) ||
      select_protocols(now, ServerKind::supernode, preferred_protocol_, unanswered_duration)
              .size() > 1;
  if (is_fallback_due && fallback_limiter_.try_consume(now, fallback_rate)) {
    return both_protocols;
  }
  return select_protocols(now, ServerKind::supernode, preferred_protocol_, {});
}

void ProtocolSelector::handle_supernode_answer(TimePoint now, Protocol protocol) {
  if (protocol != preferred_protocol_) {
    fallback_limiter_ = {};
  }
  if (protocol == Protocol::udp) {
    supernode_udp_expiry_ = now + supernode_udp_lifetime;
  }
}

bool ProtocolSelector::has_udp_expired(TimePoint now, TimePoint receive_time) const {
  return now >= std::max(supernode_udp_expiry_, receive_time + supernode_udp_lifetime);
}

bool ProtocolSelector::handle_replica_answer(TimePoint now, Protocol protocol) {
  const bool is_udp = protocol == Protocol::udp;
  if (is_udp) {
    has_replica_udp_ = true;
    next_probe_time_ = TimePoint::min();
  }
  preferred_protocol_ = has_replica_udp_ ? Protocol::udp : Protocol::tcp;
  if (is_udp || now < next_probe_time_) {
    return false;
  }
  next_probe_time_ = now + udp_probe_interval;
  return true;
}

}  // namespace cedarline::link
