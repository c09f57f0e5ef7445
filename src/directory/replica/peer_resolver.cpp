#include "directory/replica/peer_resolver.hpp"

#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration first_report_delay = 2s;
constexpr Duration report_interval = 1min;
/// Covers a TLS handshake and the first status over the longest supported round trip.
constexpr Duration address_timeout = 5s;

}  // namespace

std::vector<Address> list_dialled_addresses(std::span<const config::NamedAddress> addresses) {
  std::vector<Address> dialled(addresses.size());
  std::ranges::transform(addresses, dialled.begin(), [](const Address& address) {
    return address.ip == 0 ? Address() : address;
  });
  return dialled;
}

void PeerResolver::set_addresses(std::vector<config::NamedAddress> addresses) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), config::format_named_address);
  state_.peer_address_texts.store(std::move(texts));
  addresses.at(state_.options.replica_index) = {};
  for (config::NamedAddress& address : addresses) {
    const auto known = std::ranges::find(addresses_, address.host, &config::NamedAddress::host);
    if (!address.host.empty() && known != addresses_.end()) {
      address.ip = known->ip;
    }
  }
  addresses_ = std::move(addresses);
  report_time_ = runtime::read_boot_clock() + first_report_delay;
  apply_addresses();
}

void PeerResolver::resolve_addresses() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> hosts(addresses_.size());
  std::ranges::transform(addresses_, hosts.begin(), &config::NamedAddress::host);
  resolver_.set_hosts(hosts);
  const TimePoint now = runtime::read_boot_clock();
  const bool is_report_due = now >= report_time_;
  report_time_ = is_report_due ? now + report_interval : report_time_;
  const auto is_host_silent = [&](const std::string& host) {
    for (std::uint32_t index = 0; index < hosts.size(); ++index) {
      if (hosts[index] == host && state_.get_peer(index).get_status()) {
        return false;
      }
    }
    return true;
  };
  for (std::uint32_t index = 0; index < addresses_.size(); ++index) {
    config::NamedAddress& address = addresses_[index];
    if (address.host.empty()) {
      continue;
    }
    rotate_addresses(now, address.host, is_host_silent(address.host));
    if (const std::uint32_t ip = resolver_.get_ip(address.host); ip != 0 && ip != address.ip) {
      address.ip = ip;
      log_event("host_resolved", {{"host", address.host}, {"address", to_string(address)}});
      apply_addresses();
    } else if (address.ip == 0 && is_report_due) {
      log_failure("host_unresolved", resolver_.describe_failure(address.host));
    }
    if (!state_.get_peer(index).get_status()) {
      resolver_.handle_silent_server();
    }
  }
}

void PeerResolver::rotate_addresses(TimePoint now, const std::string& host, bool is_silent) {
  TimePoint& start_time = silence_start_times_.try_emplace(host, now).first->second;
  const std::vector<std::uint32_t> ips = resolver_.get_ips(host);
  if (!is_silent || ips.size() < 2 ||
      (now - start_time >= address_timeout && resolver_.prefer_ip(host, ips[1]))) {
    start_time = now;
  }
}

void PeerResolver::apply_addresses() {
  state_.set_peer_addresses(list_dialled_addresses(addresses_));
}

}  // namespace cedarline::directory
