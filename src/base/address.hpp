#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace cedarline {

/// An IPv4 address and port, in host byte order. Supernodes and replicas are identified by theirs,
/// and listen there on both UDP and TCP.
struct Address {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  constexpr std::uint64_t to_integer() const { return (std::uint64_t{ip} << 16) | port; }

  template <typename State>
  friend State AbslHashValue(State state, const Address& address) {
    return State::combine(std::move(state), address.to_integer());
  }
};

enum class Protocol : std::uint8_t {
  udp,
  tcp,           ///< A connection that this node opens, on the first send and after a failure.
  tcp_accepted,  ///< A connection that the remote node opened. Once it closes, sends are dropped.
};

/// The source or destination of a datagram. TCP carries the same datagrams, length-prefixed.
struct Endpoint {
  Address address;
  Protocol protocol = Protocol::udp;

  auto operator<=>(const Endpoint&) const = default;
  constexpr std::uint64_t to_integer() const {
    return (address.to_integer() << 8) | static_cast<std::uint8_t>(protocol);
  }

  template <typename State>
  friend State AbslHashValue(State state, const Endpoint& endpoint) {
    return State::combine(std::move(state), endpoint.to_integer());
  }
};

/// Parses "a.b.c.d:port".
std::optional<Address> parse_address(std::string_view text);
std::string to_string(const Address& address);

}  // namespace cedarline
