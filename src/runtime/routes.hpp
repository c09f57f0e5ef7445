// Queries of the kernel's routing table, and its notices of changes. Nothing here sends a packet.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"
#include "base/rate_limiter.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/descriptor_watcher.hpp"

namespace cedarline::runtime {

/// Returns the local IP that the route to `destination` selects, or 0 if there is no IPv4 route.
std::uint32_t find_source_ip(const Address& destination);

bool has_ipv6_route(const sockaddr_in6& destination);

/// Returns whether `socket` is connected from another local IP than its route now selects.
bool has_outdated_source(const Descriptor& socket);

/// Reports changes of links, addresses and routes. A burst of changes is reported once, and
/// continual ones once a second.
class RouteMonitor {
 public:
  /// If the process may not use netlink, `callback` is never called.
  RouteMonitor(EventLoop& loop, std::function<void(TimePoint now)> callback);

 private:
  void read_notices();

  Descriptor socket_;
  std::optional<DescriptorWatcher> watcher_;
  Timer report_timer_;
  RateLimiter report_limiter_;
};

}  // namespace cedarline::runtime
