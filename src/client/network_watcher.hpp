#pragma once

#include "client/address_selector.hpp"
#include "peer/peer.hpp"
#include "runtime/host_resolver.hpp"
#include "runtime/node_driver.hpp"
#include "runtime/routes.hpp"

namespace cedarline::client {

/// Tells a peer and its transport what the machine knows of the network: changes of its routes, the
/// addresses of the replicas' host names or of the proxy, and the NAT64 prefix.
class NetworkWatcher {
 public:
  NetworkWatcher(runtime::EventLoop& loop, runtime::SocketTransport& transport, peer::Peer& peer,
                 runtime::NodeDriver& driver, std::string_view proxy_url);

  /// Each may be called from within the peer.
  void handle_network_config();
  void handle_silent_directory();

  /// Returns whether `datagram` was for this object, and not for the peer.
  bool handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
    return address_selector_.handle_datagram(now, source, datagram);
  }

  /// Returns why this machine can send to no replica, or "" if it can.
  std::string describe_failure() const;

 private:
  void handle_route_change(TimePoint now);
  void schedule_update();
  void update_peer(TimePoint now);
  void update_addresses();
  void update_transport();
  /// Returns the replicas, or else the proxy. The IP of an unresolved one is 0.
  std::vector<Address> list_first_hops() const;
  std::uint32_t find_source_ip() const;

  runtime::SocketTransport& transport_;
  peer::Peer& peer_;
  runtime::NodeDriver& driver_;
  runtime::RouteMonitor route_monitor_;
  /// Empty unless the proxy has a host name.
  std::string proxy_host_;
  /// With a proxy it resolves only that, and the proxy resolves the replicas.
  runtime::HostResolver replica_resolver_;
  /// It has a host only while there is no IPv4 route to the directory.
  runtime::HostResolver nat64_resolver_;
  AddressSelector address_selector_;
  runtime::Timer update_timer_;
};

}  // namespace cedarline::client
