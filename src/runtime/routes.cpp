#include "runtime/routes.hpp"

#include <linux/rtnetlink.h>

#include <asio/ip/udp.hpp>

#include "runtime/sockets.hpp"

namespace cedarline::runtime {
namespace {

using IpEndpoint = asio::ip::udp::endpoint;

constexpr Duration burst_duration = 20ms;
constexpr Rate report_rate{.units_per_second = 1, .burst_units = 5};

// Connecting a UDP socket only looks up the route.
std::optional<asio::ip::address> find_source(const sockaddr* destination, std::size_t size) {
  const Descriptor socket = open_socket(SOCK_DGRAM, destination->sa_family);
  IpEndpoint source;
  socklen_t source_size = source.capacity();
  if (!socket.is_open() || connect(socket.get(), destination, size) != 0 ||
      getsockname(socket.get(), source.data(), &source_size) != 0) {
    return std::nullopt;
  }
  return source.address();
}

}  // namespace

std::uint32_t find_source_ip(const Address& destination) {
  const sockaddr_in address = to_socket_address(destination);
  const auto source = find_source(reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  return source ? source->to_v4().to_uint() : 0;
}

bool has_ipv6_route(const sockaddr_in6& destination) {
  return find_source(reinterpret_cast<const sockaddr*>(&destination), sizeof(destination))
      .has_value();
}

bool has_outdated_source(const Descriptor& socket) {
  IpEndpoint local;
  IpEndpoint remote;
  socklen_t size = remote.capacity();
  if (getpeername(socket.get(), remote.data(), &size) != 0 ||
      getsockname(socket.get(), local.data(), &size) != 0) {
    return false;
  }
  const auto source = find_source(remote.data(), size);
  return source && *source != local.address();
}

RouteMonitor::RouteMonitor(EventLoop& loop, std::function<void(TimePoint now)> callback)
    : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)),
      report_timer_(loop, std::move(callback)) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV4_ROUTE |
                                        RTMGRP_IPV4_RULE | RTMGRP_IPV6_IFADDR | RTMGRP_IPV6_ROUTE};
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof(groups)) == 0) {
    watcher_.emplace(loop, socket_.get()).wait_until_readable([this] { read_notices(); });
  }
}

void RouteMonitor::read_notices() {
  // The contents do not matter, nor does ENOBUFS, which says that some were lost.
  while (recv(socket_.get(), nullptr, 0, MSG_TRUNC) > 0) {
  }
  if (report_timer_.get_deadline() == no_deadline) {
    TimePoint report_time = read_boot_clock() + burst_duration;
    while (!report_limiter_.try_consume(report_time, report_rate)) {
      report_time += burst_duration;
    }
    report_timer_.set_deadline(report_time);
  }
  watcher_->wait_until_readable([this] { read_notices(); });
}

}  // namespace cedarline::runtime
