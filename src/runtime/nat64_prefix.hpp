// The IPv6 addresses by which a NAT64 represents IPv4 ones (RFC 6052), and their discovery through
// DNS64 (RFC 7050).
#pragma once

#include <netinet/in.h>

#include <optional>
#include <span>

#include "base/address.hpp"
#include "base/bytes.hpp"

namespace cedarline::runtime {

/// It has only A records, so any AAAA record of it was synthesized by a DNS64 server.
inline constexpr const char* nat64_discovery_host = "ipv4only.arpa.";

class Nat64Prefix {
 public:
  /// `addresses` are the IPv6 addresses of nat64_discovery_host.
  static std::optional<Nat64Prefix> find_prefix(std::span<const Bytes> addresses);

  sockaddr_in6 embed_address(const Address& address) const;
  /// Returns nothing for an address outside the prefix.
  std::optional<Address> extract_address(const sockaddr_in6& address) const;

  bool operator==(const Nat64Prefix&) const = default;

 private:
  explicit Nat64Prefix(ByteView bytes) : bytes_(to_bytes(bytes)) {}

  Bytes bytes_;
};

}  // namespace cedarline::runtime
