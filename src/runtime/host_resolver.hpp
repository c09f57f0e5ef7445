#pragma once

#include <map>
#include <span>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "runtime/event_loop.hpp"

namespace cedarline::runtime {

/// Returns the addresses of `host` in `family`, in network byte order. It blocks until the system's
/// resolver answers or times out.
Result<std::vector<Bytes>> look_up_host(const std::string& host, int family);

/// The same for the first IPv4 address, in host byte order.
Result<std::uint32_t> look_up_ip(const std::string& host);
/// The same for up to 16 IPv4 addresses. Returns none after a failure.
std::vector<std::uint32_t> look_up_ips(const std::string& host);

/// Keeps host names resolved, without blocking its loop. A failure leaves the last result in force.
class HostResolver {
 public:
  /// `on_change` is called when the addresses of a host have changed.
  HostResolver(EventLoop& loop, int family, std::function<void()> on_change);
  ~HostResolver();

  /// Ignores empty names, and keeps the results of known ones.
  void set_hosts(std::span<const std::string> hosts);

  /// Each resolves the hosts again: the first at once, the second at a limited rate.
  void handle_route_change();
  void handle_silent_server();

  std::span<const Bytes> get_addresses(std::string_view host) const;
  /// Requires AF_INET. Returns 0 until `host` is resolved.
  std::uint32_t get_ip(std::string_view host) const;
  /// Requires AF_INET. The first is get_ip, and the order stays while the host keeps them.
  std::vector<std::uint32_t> get_ips(std::string_view host) const;
  /// Makes `ip` the first address, by a rotation. Returns false if it is the first or not listed.
  bool prefer_ip(std::string_view host, std::uint32_t ip);
  /// Returns why `host` is not resolved.
  std::string describe_failure(std::string_view host) const;

 private:
  struct SharedState;
  struct Entry {
    std::vector<Bytes> addresses;
    std::string failure;
  };

  void start_round(TimePoint now);
  void schedule_round();
  void start_lookup(const std::string& host, bool is_sample);
  void handle_result(const std::string& host, bool is_sample, Result<std::vector<Bytes>> result);
  std::size_t count_resolved_hosts() const;

  int family_;
  std::function<void()> on_change_;
  std::shared_ptr<SharedState> shared_;
  std::map<std::string, Entry, std::less<>> entries_;
  Timer round_timer_;
  /// When the hosts or the routes last changed.
  TimePoint change_time_;
  TimePoint round_time_;
  /// Since change_time_.
  std::size_t round_count_ = 0;
  std::size_t open_lookup_count_ = 0;
  bool is_server_silent_ = false;
};

}  // namespace cedarline::runtime
