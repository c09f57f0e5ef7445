#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"

namespace cedarline::config {

/// An address that may have been given by a host name. Its `ip` is then 0 until it is resolved.
struct NamedAddress : Address {
  NamedAddress(const Address& address = {}, std::string host_name = {})
      : Address(address), host(std::move(host_name)) {}

  std::string host;
};

/// Parses "host:port" without resolving it.
Result<NamedAddress> parse_named_address(std::string_view text);
/// The same for each value of a command-line option. Throws InputError.
std::vector<NamedAddress> parse_named_addresses(std::string_view option_name,
                                                std::span<const std::string> texts);
std::string format_named_address(const NamedAddress& address);

/// Blocks until the system's resolver answers or times out.
Result<Address> resolve_named_address(const NamedAddress& address);

}  // namespace cedarline::config
