#include "runtime/http_proxy.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace cedarline::runtime {
namespace {

/// 240.0.0.0/4 is never routed.
constexpr std::uint32_t first_placeholder_ip = 0xf000'0001;
constexpr Duration authentication_retry_delay = 10s;
/// A proxy that has responded within this time may only be slow to reach one destination.
constexpr Duration response_lifetime = 10s;

/// tinyproxy answers wrong credentials with 401.
bool is_authentication_failure(int status) { return status == 407 || status == 401; }

std::optional<int> parse_status_line(const std::string& head) {
  constexpr std::size_t status_offset = std::string_view("HTTP/1.1 ").size();
  int status = 0;
  if (!head.starts_with("HTTP/1.") || head.size() < status_offset + 3 ||
      !absl::SimpleAtoi(head.substr(status_offset, 3), &status) || status < 100) {
    return std::nullopt;
  }
  return status;
}

}  // namespace

HttpProxy::HttpProxy(const Address& address, std::string_view credentials) : address_(address) {
  if (!credentials.empty()) {
    authorization_ = fmt::format("Proxy-Authorization: Basic {}\r\n",
                                 absl::Base64Escape(std::string(credentials)));
  }
}

std::uint32_t HttpProxy::assign_placeholder_ip(const std::string& host) {
  const auto next_ip = static_cast<std::uint32_t>(first_placeholder_ip + placeholder_ips_.size());
  return placeholder_ips_.try_emplace(host, next_ip).first->second;
}

std::string HttpProxy::format_target(const Address& destination) const {
  for (const auto& [host, ip] : placeholder_ips_) {
    if (ip == destination.ip) {
      return fmt::format("{}:{}", host, destination.port);
    }
  }
  return to_string(destination);
}

std::string HttpProxy::format_request(const Address& destination) const {
  return fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n{1}\r\n", format_target(destination),
                     authorization_);
}

bool HttpProxy::may_connect(TimePoint now, std::uint16_t port) const {
  return address_.ip != 0 && now >= retry_time_ &&
         (allowed_ports_.contains(port) || now >= other_port_retry_time_);
}

bool HttpProxy::is_unreachable(TimePoint now) const {
  return is_last_tunnel_unanswered_ && now >= response_time_ + response_lifetime;
}

void HttpProxy::handle_response(TimePoint now, const Address& destination,
                                std::optional<int> status) {
  const std::string proxy = "the proxy at " + to_string(address_);
  is_last_tunnel_unanswered_ = !status;
  response_time_ = status ? now : response_time_;
  if (!status) {
    failure_ = fmt::format("{} is unreachable, or gave no valid response to CONNECT {}", proxy,
                           format_target(destination));
  } else if (is_authentication_failure(*status)) {
    (allowed_ports_.contains(destination.port) ? retry_time_ : other_port_retry_time_) =
        now + authentication_retry_delay;
    failure_ = fmt::format(
        "{} {} (status {})", proxy,
        authorization_.empty() ? "requires credentials" : "refuses the Basic credentials", *status);
  } else if (*status / 100 != 2) {
    failure_ = fmt::format("{} refused CONNECT {} with status {}", proxy,
                           format_target(destination), *status);
  } else {
    allowed_ports_.insert(destination.port);
    failure_.clear();
  }
}

ProxyResponseParser::State ProxyResponseParser::parse_chunk(ByteView& chunk) {
  while (!chunk.empty() && head_.size() < head_size_max) {
    head_.push_back(static_cast<char>(chunk.front()));
    chunk = chunk.subspan(1);
    if (!head_.ends_with("\n\r\n") && !head_.ends_with("\n\n")) {
      continue;
    }
    status_ = parse_status_line(std::exchange(head_, {}));
    // An interim response precedes the final one.
    if (!status_ || *status_ >= 200) {
      return status_ && *status_ < 300 ? State::established : State::failed;
    }
    status_.reset();
  }
  return head_.size() < head_size_max ? State::incomplete : State::failed;
}

}  // namespace cedarline::runtime
