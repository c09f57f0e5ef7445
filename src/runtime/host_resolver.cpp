#include "runtime/host_resolver.hpp"

#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <thread>

#include <fmt/format.h>

namespace cedarline::runtime {
namespace {

constexpr Duration retry_interval_min = 500ms;
constexpr Duration refresh_interval = 5min;
constexpr Duration silent_server_interval = 5s;
/// The retry interval is the time since the last change divided by one of these. If any host is
/// resolved then DNS works, and the others most likely do not exist.
constexpr int no_dns_backoff_divisor = 200;
constexpr int missing_host_backoff_divisor = 2;
/// A lookup at three silent servers takes about 28 s, and another starts every retry_interval_min.
constexpr std::size_t open_lookups_max = 80;
/// Of one host. Further ones are ignored.
constexpr std::size_t addresses_max = 16;

std::uint32_t to_ip(ByteView address) {
  std::uint32_t ip = 0;
  std::memcpy(&ip, address.data(), sizeof(ip));
  return ntohl(ip);
}

Bytes get_ip_bytes(const addrinfo& entry) {
  if (entry.ai_family == AF_INET6) {
    return to_bytes(reinterpret_cast<const sockaddr_in6*>(entry.ai_addr)->sin6_addr.s6_addr);
  }
  const in_addr& ip = reinterpret_cast<const sockaddr_in*>(entry.ai_addr)->sin_addr;
  return to_bytes({reinterpret_cast<const std::uint8_t*>(&ip), sizeof(ip)});
}

std::string format_failure(std::string_view host, std::string_view cause) {
  return fmt::format("cannot resolve host {:?}: {}", host, cause);
}

}  // namespace

Result<std::vector<Bytes>> look_up_host(const std::string& host, int family) {
  // Without AI_ADDRCONFIG, a machine that has only IPv6 gets IPv4 addresses too.
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    return make_error(ErrorCode::unavailable, format_failure(host, gai_strerror(error)));
  }
  std::vector<Bytes> addresses;
  for (const addrinfo* entry = results; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(get_ip_bytes(*entry));
  }
  freeaddrinfo(results);
  return addresses;
}

Result<std::uint32_t> look_up_ip(const std::string& host) {
  return look_up_host(host, AF_INET).map([](const auto& addresses) { return to_ip(addresses[0]); });
}

std::vector<std::uint32_t> look_up_ips(const std::string& host) {
  std::vector<std::uint32_t> ips;
  std::ranges::transform(look_up_host(host, AF_INET).value_or(std::vector<Bytes>()),
                         std::back_inserter(ips), to_ip);
  ips.resize(std::min(ips.size(), addresses_max));
  return ips;
}

/// getaddrinfo cannot be cancelled, so the threads of open lookups outlive the resolver.
struct HostResolver::SharedState {
  std::mutex mutex;
  /// Null once the resolver is destroyed.
  EventLoop* loop = nullptr;
};

HostResolver::HostResolver(EventLoop& loop, int family, std::function<void()> on_change)
    : family_(family),
      on_change_(std::move(on_change)),
      shared_(std::make_shared<SharedState>()),
      round_timer_(loop, std::bind_front(&HostResolver::start_round, this)) {
  shared_->loop = &loop;
}

HostResolver::~HostResolver() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->loop = nullptr;
}

void HostResolver::set_hosts(std::span<const std::string> hosts) {
  std::erase_if(entries_,
                [&](const auto& entry) { return std::ranges::count(hosts, entry.first) == 0; });
  for (const std::string& host : hosts) {
    if (!host.empty() && entries_.try_emplace(host).second) {
      handle_route_change();
    }
  }
}

void HostResolver::handle_route_change() {
  change_time_ = read_boot_clock();
  round_count_ = 0;
  schedule_round();
}

void HostResolver::handle_silent_server() {
  is_server_silent_ = true;
  schedule_round();
}

std::size_t HostResolver::count_resolved_hosts() const {
  return std::ranges::count_if(entries_,
                               [](const auto& entry) { return !entry.second.addresses.empty(); });
}

void HostResolver::schedule_round() {
  if (entries_.empty() || round_count_ == 0) {
    round_timer_.set_deadline(entries_.empty() ? no_deadline : change_time_);
    return;
  }
  Duration interval = is_server_silent_ ? silent_server_interval : refresh_interval;
  if (const std::size_t count = count_resolved_hosts(); count < entries_.size()) {
    const int divisor = count == 0 ? no_dns_backoff_divisor : missing_host_backoff_divisor;
    interval = std::clamp((round_time_ - change_time_) / divisor, retry_interval_min, interval);
  }
  round_timer_.set_deadline(round_time_ + interval);
}

// A round does not wait for the last: a query that was lost blocks its lookup for 5 s or more.
void HostResolver::start_round(TimePoint now) {
  // While nothing resolves, one host at a time shows when DNS starts to work.
  const bool is_sample = round_count_ > 0 && count_resolved_hosts() == 0;
  for (std::size_t index = 0; const auto& [host, entry] : entries_) {
    if (!is_sample || index++ == round_count_ % entries_.size()) {
      start_lookup(host, is_sample);
    }
  }
  ++round_count_;
  round_time_ = now;
  is_server_silent_ = false;
  schedule_round();
}

void HostResolver::start_lookup(const std::string& host, bool is_sample) try {
  if (open_lookup_count_ >= open_lookups_max) {
    return;
  }
  std::thread([this, shared = shared_, family = family_, host, is_sample] {
    const auto result = look_up_host(host, family);
    if (const std::scoped_lock lock(shared->mutex); shared->loop != nullptr) {
      shared->loop->post([this, shared, host, is_sample, result] {
        if (shared->loop != nullptr) {
          handle_result(host, is_sample, result);
        }
      });
    }
  }).detach();
  ++open_lookup_count_;
} catch (const std::system_error& error) {
  entries_.at(host).failure = format_failure(host, error.what());
}

void HostResolver::handle_result(const std::string& host, bool is_sample,
                                 Result<std::vector<Bytes>> result) {
  --open_lookup_count_;
  const auto position = entries_.find(host);
  if (position == entries_.end()) {
    return;
  }
  Entry& entry = position->second;
  if (!result) {
    entry.failure = result.error().message;
    return;
  }
  // A server that rotates its records has changed nothing.
  std::vector<Bytes> addresses = entry.addresses;
  std::erase_if(addresses,
                [&](const Bytes& address) { return std::ranges::count(*result, address) == 0; });
  for (const Bytes& address : *result) {
    if (addresses.size() < addresses_max && std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  }
  if (addresses == entry.addresses) {
    return;
  }
  entry.addresses = std::move(addresses);
  if (is_sample && count_resolved_hosts() < entries_.size()) {
    round_count_ = 0;
  }
  schedule_round();
  on_change_();
}

std::span<const Bytes> HostResolver::get_addresses(std::string_view host) const {
  const auto entry = entries_.find(host);
  return entry == entries_.end() ? std::span<const Bytes>() : entry->second.addresses;
}

std::uint32_t HostResolver::get_ip(std::string_view host) const {
  const auto addresses = get_addresses(host);
  return addresses.empty() ? 0 : to_ip(addresses.front());
}

std::vector<std::uint32_t> HostResolver::get_ips(std::string_view host) const {
  std::vector<std::uint32_t> ips;
  std::ranges::transform(get_addresses(host), std::back_inserter(ips), to_ip);
  return ips;
}

bool HostResolver::prefer_ip(std::string_view host, std::uint32_t ip) {
  const auto entry = entries_.find(host);
  if (entry == entries_.end()) {
    return false;
  }
  std::vector<Bytes>& addresses = entry->second.addresses;
  const auto position = std::ranges::find(addresses, ip, to_ip);
  if (position == addresses.begin() || position == addresses.end()) {
    return false;
  }
  std::ranges::rotate(addresses, position);
  return true;
}

std::string HostResolver::describe_failure(std::string_view host) const {
  const auto entry = entries_.find(host);
  return entry == entries_.end() || entry->second.failure.empty()
             ? format_failure(host, "DNS has not answered")
             : entry->second.failure;
}

}  // namespace cedarline::runtime
