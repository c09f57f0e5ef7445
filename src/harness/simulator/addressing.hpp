// The addresses of a simulated network.
#pragma once

#include <optional>

#include "base/address.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

inline constexpr std::uint32_t first_replica_ip = 0x00010001;
inline constexpr std::uint32_t first_host_ip = 0x00020000;
inline constexpr std::uint16_t host_message_port = 0;
inline constexpr std::uint16_t listening_port = 1000;

constexpr Address get_replica_address(std::uint32_t replica_index) {
  return {first_replica_ip + replica_index, listening_port};
}

/// Each /16 holds hosts of one region.
constexpr std::uint64_t get_host_ip(DeviceIndex host, std::uint32_t region,
                                    std::uint32_t region_count) {
  return first_host_ip +
         (((std::uint64_t{host >> 16} * region_count + region) << 16) | (host & 0xffff));
}

constexpr DeviceIndex find_host_by_ip(std::uint32_t ip, std::uint32_t region_count) {
  return ip < first_host_ip ? no_device
                            : ((((ip - first_host_ip) >> 16) / region_count) << 16) | (ip & 0xffff);
}

/// Returns how the receiver of a packet sees the protocol that its sender chose.
constexpr Protocol reverse_protocol(Protocol protocol) {
  if (protocol == Protocol::udp) {
    return protocol;
  }
  return protocol == Protocol::tcp ? Protocol::tcp_accepted : Protocol::tcp;
}

}  // namespace cedarline::harness
