#include "runtime/nat64_prefix.hpp"

#include <algorithm>

namespace cedarline::runtime {
namespace {

/// In bytes.
constexpr std::array<std::size_t, 6> prefix_sizes{12, 8, 7, 6, 5, 4};
/// 192.0.0.170 and 192.0.0.171.
constexpr std::array<std::uint32_t, 2> discovery_ips{0xc00000aa, 0xc00000ab};
/// The IPv4 address skips this byte of the IPv6 address.
constexpr std::size_t reserved_offset = 8;

std::size_t get_octet_offset(std::size_t prefix_size, std::size_t octet_index) {
  const std::size_t offset = prefix_size + octet_index;
  return prefix_size <= reserved_offset && offset >= reserved_offset ? offset + 1 : offset;
}

std::uint32_t read_embedded_ip(ByteView address, std::size_t prefix_size) {
  std::uint32_t ip = 0;
  for (std::size_t index = 0; index < sizeof(ip); ++index) {
    ip = ip << 8 | address[get_octet_offset(prefix_size, index)];
  }
  return ip;
}

}  // namespace

std::optional<Nat64Prefix> Nat64Prefix::find_prefix(std::span<const Bytes> addresses) {
  for (const ByteView address : addresses) {
    const auto has_discovery_ip = [&](std::size_t prefix_size) {
      return std::ranges::count(discovery_ips, read_embedded_ip(address, prefix_size)) > 0;
    };
    // The longest match is the true one: the prefix may contain the same bytes, but the suffix is
    // 0.
    if (const auto* size = std::ranges::find_if(prefix_sizes, has_discovery_ip);
        size != prefix_sizes.end()) {
      return Nat64Prefix(address.first(*size));
    }
  }
  return std::nullopt;
}

sockaddr_in6 Nat64Prefix::embed_address(const Address& address) const {
  sockaddr_in6 embedded{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::ranges::copy(bytes_, embedded.sin6_addr.s6_addr);
  for (std::size_t index = 0; index < sizeof(address.ip); ++index) {
    embedded.sin6_addr.s6_addr[get_octet_offset(bytes_.size(), index)] =
        address.ip >> (24 - 8 * index);
  }
  return embedded;
}

std::optional<Address> Nat64Prefix::extract_address(const sockaddr_in6& address) const {
  const ByteView bytes = address.sin6_addr.s6_addr;
  if (!std::ranges::equal(bytes.first(bytes_.size()), bytes_)) {
    return std::nullopt;
  }
  return Address{read_embedded_ip(bytes, bytes_.size()), ntohs(address.sin6_port)};
}

}  // namespace cedarline::runtime
