#include "client/network_watcher.hpp"

#include <fmt/format.h>

#include "client/proxy_url.hpp"
#include "runtime/http_proxy.hpp"

namespace cedarline::client {
namespace {

/// Collects the results of lookups that started together, so that the peer retries once.
constexpr Duration update_delay = 10ms;

bool is_resolved(const Address& replica) { return replica.ip != 0; }

}  // namespace

NetworkWatcher::NetworkWatcher(runtime::EventLoop& loop, runtime::SocketTransport& transport,
                               peer::Peer& peer, runtime::NodeDriver& driver,
                               std::string_view proxy_url)
    : transport_(transport),
      peer_(peer),
      driver_(driver),
      route_monitor_(loop, [this](TimePoint now) { handle_route_change(now); }),
      replica_resolver_(loop, AF_INET, [this] { schedule_update(); }),
      nat64_resolver_(loop, AF_INET6, [this] { schedule_update(); }),
      address_selector_(loop, transport, replica_resolver_, [this] { schedule_update(); }),
      update_timer_(loop, [this](TimePoint now) { update_peer(now); }) {
  if (!proxy_url.empty()) {
    const ProxyUrl url = parse_proxy_url(proxy_url);
    proxy_host_ = url.address.host;
    transport_.set_proxy(std::make_unique<runtime::HttpProxy>(url.address, url.credentials));
    replica_resolver_.set_hosts(std::span(&proxy_host_, 1));
    update_addresses();
  } else {
    handle_network_config();
  }
  update_transport();
}

void NetworkWatcher::handle_network_config() {
  if (transport_.get_proxy() != nullptr) {
    schedule_update();
  } else {
    replica_resolver_.set_hosts(peer_.get_network().replica_hosts);
  }
}

void NetworkWatcher::handle_silent_directory() {
  replica_resolver_.handle_silent_server();
  nat64_resolver_.handle_silent_server();
  const TimePoint now = runtime::read_boot_clock();
  address_selector_.start_round(now, peer_.get_network(), false);
  if (const std::vector<std::uint32_t> ips = replica_resolver_.get_ips(proxy_host_);
      !proxy_host_.empty() && ips.size() > 1 && transport_.get_proxy()->is_unreachable(now)) {
    replica_resolver_.prefer_ip(proxy_host_, ips[1]);
    update_addresses();
    schedule_update();
  }
}

void NetworkWatcher::handle_route_change(TimePoint now) {
  replica_resolver_.handle_route_change();
  nat64_resolver_.handle_route_change();
  update_peer(now);
}

void NetworkWatcher::schedule_update() {
  update_timer_.set_deadline(
      std::min(update_timer_.get_deadline(), runtime::read_boot_clock() + update_delay));
}

void NetworkWatcher::update_addresses() {
  runtime::HttpProxy* proxy = transport_.get_proxy();
  if (!proxy_host_.empty()) {
    proxy->set_ip(replica_resolver_.get_ip(proxy_host_));
  }
  const std::vector<std::string>& hosts = peer_.get_network().replica_hosts;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].empty()) {
      continue;
    }
    const std::uint32_t ip = proxy != nullptr ? proxy->assign_placeholder_ip(hosts[index])
                                              : replica_resolver_.get_ip(hosts[index]);
    if (ip != 0) {
      peer_.set_replica_ip(index, ip);
    }
  }
}

std::vector<Address> NetworkWatcher::list_first_hops() const {
  const runtime::HttpProxy* proxy = transport_.get_proxy();
  return proxy != nullptr ? std::vector{proxy->get_address()} : peer_.get_network().replicas;
}

void NetworkWatcher::update_peer(TimePoint now) {
  update_addresses();
  update_transport();
  address_selector_.start_round(now, peer_.get_network(), true);
  peer_.handle_route_change(now);
  driver_.update_timer();
}

void NetworkWatcher::update_transport() {
  const std::uint32_t source_ip = find_source_ip();
  transport_.handle_route_change(source_ip);
  std::vector<std::string> hosts;
  if (source_ip == 0 && std::ranges::any_of(list_first_hops(), is_resolved)) {
    hosts.emplace_back(runtime::nat64_discovery_host);
  }
  nat64_resolver_.set_hosts(hosts);
  transport_.set_nat64_prefix(runtime::Nat64Prefix::find_prefix(
      nat64_resolver_.get_addresses(runtime::nat64_discovery_host)));
}

std::uint32_t NetworkWatcher::find_source_ip() const {
  for (const Address& replica : list_first_hops()) {
    if (const auto ip = is_resolved(replica) ? runtime::find_source_ip(replica) : 0; ip != 0) {
      return ip;
    }
  }
  return 0;
}

std::string NetworkWatcher::describe_failure() const {
  if (const runtime::HttpProxy* proxy = transport_.get_proxy()) {
    return is_resolved(proxy->get_address()) ? proxy->get_failure()
                                             : "the proxy's host name is not resolved";
  }
  const overlay::NetworkConfig& network = peer_.get_network();
  const auto resolved = std::ranges::find_if(network.replicas, is_resolved);
  if (resolved == network.replicas.end()) {
    return replica_resolver_.describe_failure(network.get_replica_host(0));
  }
  if (std::ranges::any_of(network.replicas,
                          [&](const Address& replica) { return transport_.has_route(replica); })) {
    return "";
  }
  return fmt::format("this machine has no route to the directory at {}, by IPv4 or by NAT64",
                     to_string(*resolved));
}

}  // namespace cedarline::client
