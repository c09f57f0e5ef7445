#pragma once

#include <array>

#include "base/lazy.hpp"
#include "base/shared_rate_limiter.hpp"
#include "overlay/component.hpp"
#include "protocol/directory/tunnel.hpp"

namespace cedarline::supernode {

/// Forwards directory datagrams for clients that cannot reach a replica. It cannot read them, sends
/// only to replicas and to validated links, and keeps no state for a request.
class DirectoryTunnel final : private link::Handler {
 public:
  explicit DirectoryTunnel(overlay::Context& context);

  /// Takes the datagrams of wire::Family::tunnel.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  /// A peer that does not serve forwards nothing, but still answers connectivity probes.
  void set_forwarding(bool is_forwarding) { is_forwarding_ = is_forwarding; }
  void set_directory_reachable(bool is_reachable) { is_directory_reachable_ = is_reachable; }

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  directory::TunnelRoute encode_route(link::LinkId link) const;

  overlay::Context& context_;
  link::Port port_;
  crypto::ShortKey route_key_;
  SharedRateLimiter total_limiter_;
  /// Indexed by a keyed hash of the account, or of the id of a link without a ticket.
  Lazy<std::array<RateLimiter, 256>> link_limiters_;
  bool is_forwarding_ = false;
  bool is_directory_reachable_ = true;
};

}  // namespace cedarline::supernode
