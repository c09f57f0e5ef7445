// What supernodes measure of each other, and what the directory concludes from it.
#pragma once

#include <optional>

#include "base/address.hpp"
#include "base/time.hpp"
#include "wire/datagram.hpp"

namespace cedarline::directory {

/// The values are sent on the wire: append only.
enum class AuditOutcome : std::uint8_t {
  forwards,  ///< A forwarding probe returned.
  drops,     ///< The target acknowledged every probe, and returned none.
  silent,    ///< The target sent nothing.
};

/// The directory's request to one supernode to test another.
struct AuditOrder {
  Address target;
  /// Proves that the directory, and not the auditor, chose the target.
  std::uint64_t token = 0;
};

struct AuditResult {
  AuditOrder order;
  AuditOutcome outcome = AuditOutcome::forwards;
};

/// What the directory knows of an address. The values are sent on the wire: append only.
enum class Listing : std::uint8_t {
  unknown,  ///< No supernode has lately reported from it.
  listed,
  evicted,
};

/// The addresses whose Listing one role report may ask for.
inline constexpr std::size_t listing_queries_max = 16;

/// How long a supernode that has failed its audits stays out of the pool.
inline constexpr Duration eviction_duration = 10min;

/// The datagrams of wire::Family::reachability. Each holds one token.
enum class ReachabilityType : std::uint8_t {
  dial_back,          ///< Returns the nonce of the tested peer.
  address_challenge,  ///< From a replica to an advertised address. A role report returns its token.
};

struct ReachabilityDatagram {
  ReachabilityType type{};
  std::uint64_t token = 0;
};

inline wire::Writer encode_reachability_datagram(const ReachabilityDatagram& datagram) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::reachability, datagram.type);
  writer.write(datagram.token);
  return writer;
}

/// `bytes` is of wire::Family::reachability.
inline std::optional<ReachabilityDatagram> parse_reachability_datagram(ByteView bytes) {
  wire::Reader reader(bytes);
  reader.read_bytes(wire::header_size - sizeof(ReachabilityType));
  const ReachabilityDatagram datagram{reader.read<ReachabilityType>(),
                                      reader.read<std::uint64_t>()};
  return reader.is_complete() && datagram.type <= ReachabilityType::address_challenge
             ? std::optional(datagram)
             : std::nullopt;
}

}  // namespace cedarline::directory
