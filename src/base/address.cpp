#include "base/address.hpp"

#include <arpa/inet.h>

#include <charconv>

#include <fmt/core.h>

namespace cedarline {

std::optional<Address> parse_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  in_addr ip{};
  if (colon_index == std::string_view::npos ||
      inet_pton(AF_INET, std::string(text.substr(0, colon_index)).c_str(), &ip) != 1) {
    return std::nullopt;
  }
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
  if (error != std::errc{} || end != text.end()) {
    return std::nullopt;
  }
  return Address{ntohl(ip.s_addr), port};
}

std::string to_string(const Address& address) {
  return fmt::format("{}.{}.{}.{}:{}", address.ip >> 24, (address.ip >> 16) & 0xff,
                     (address.ip >> 8) & 0xff, address.ip & 0xff, address.port);
}

}  // namespace cedarline
