#include "config/named_address.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "config/values.hpp"
#include "runtime/host_resolver.hpp"

namespace cedarline::config {
namespace {

/// With the final dot of a fully qualified name.
constexpr std::size_t host_size_max = 254;

bool is_host_character(char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
}

}  // namespace

Result<NamedAddress> parse_named_address(std::string_view text) {
  // The other errors quote `text`, which would then have a password.
  if (text.find('@') != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "expected \"host:port\", without a user and \"@\"");
  }
  const std::size_t colon = text.rfind(':');
  const std::string host = absl::AsciiStrToLower(trim_text(text.substr(0, colon)));
  std::uint32_t port = 0;
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("expected \"host:port\" with a port of at most 65535, found {:?}", text));
  }
  // The resolver would accept "10.1" and octal fields, and ask DNS about "10.0.0.256".
  if (host.find_first_not_of("0123456789.") == std::string::npos) {
    if (const auto address = parse_address(fmt::format("{}:{}", host, port))) {
      return NamedAddress(*address);
    }
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{:?} is not an IPv4 address", host));
  }
  if (host.size() > host_size_max || !std::ranges::all_of(host, is_host_character)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{:?} is neither an IPv4 address nor a host name", host));
  }
  return NamedAddress({0, static_cast<std::uint16_t>(port)}, host);
}

std::vector<NamedAddress> parse_named_addresses(std::string_view option_name,
                                                std::span<const std::string> texts) {
  std::vector<NamedAddress> addresses;
  for (const std::string& text : texts) {
    const auto address = parse_named_address(text);
    if (!address) {
      throw InputError(fmt::format("{}: {}", option_name, address.error().message));
    }
    addresses.push_back(*address);
  }
  return addresses;
}

std::string format_named_address(const NamedAddress& address) {
  return address.host.empty() ? to_string(address)
                              : fmt::format("{}:{}", address.host, address.port);
}

Result<Address> resolve_named_address(const NamedAddress& address) {
  const auto ip = address.host.empty() ? address.ip : runtime::look_up_ip(address.host);
  return ip.map([&](std::uint32_t value) { return Address{value, address.port}; });
}

}  // namespace cedarline::config
