// Tunnels through an HTTP proxy, by its CONNECT method (RFC 9110, 9.3.6).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::runtime {

/// What the tunnels of one transport share.
class HttpProxy {
 public:
  /// `credentials` is "user:password" or empty. The IP of `address` is 0 until it is resolved.
  HttpProxy(const Address& address, std::string_view credentials);

  const Address& get_address() const { return address_; }
  void set_ip(std::uint32_t ip) {
    if (std::exchange(address_.ip, ip) != ip) {
      is_last_tunnel_unanswered_ = false;
    }
  }

  /// Returns a reserved IP that stands for `host`. The proxy resolves that name, because a network
  /// that needs one often has no public DNS.
  std::uint32_t assign_placeholder_ip(const std::string& host);

  std::string format_request(const Address& destination) const;
  /// It is false for a while after a refusal of the credentials, which may count toward a lockout.
  /// A proxy may refuse a forbidden port in the same way, which pauses no port that it allows.
  bool may_connect(TimePoint now, std::uint16_t port) const;
  /// Returns whether the last tunnel got no response, and no other has lately got one.
  bool is_unreachable(TimePoint now) const;

  /// Takes the outcome of a tunnel: an HTTP status, or nothing if no valid response has arrived.
  void handle_response(TimePoint now, const Address& destination, std::optional<int> status);
  /// Returns why the last tunnel has failed, or "". It quotes neither credentials nor the response.
  const std::string& get_failure() const { return failure_; }

 private:
  std::string format_target(const Address& destination) const;

  Address address_;
  std::string authorization_;
  std::map<std::string, std::uint32_t> placeholder_ips_;
  /// HTTPS, and each port to which a tunnel has been opened.
  std::set<std::uint16_t> allowed_ports_{443};
  TimePoint retry_time_ = TimePoint::min();
  TimePoint other_port_retry_time_ = TimePoint::min();
  TimePoint response_time_ = TimePoint::min();
  bool is_last_tunnel_unanswered_ = false;
  std::string failure_;
};

/// Collects the head of the response to CONNECT.
class ProxyResponseParser {
 public:
  static constexpr std::size_t head_size_max = 16 << 10;

  enum class State : std::uint8_t { incomplete, established, failed };

  /// Once the tunnel is established, `chunk` is left with the tunnel's first bytes.
  State parse_chunk(ByteView& chunk);
  std::optional<int> get_status() const { return status_; }

 private:
  std::string head_;
  std::optional<int> status_;
};

}  // namespace cedarline::runtime
