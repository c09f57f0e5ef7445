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

/// In wire::Family::reachability. A replica sends it to an advertised address, and the next role
/// report returns its token.
inline constexpr std::uint8_t address_challenge_type = 1;

inline wire::Writer encode_address_challenge(std::uint64_t token) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::reachability, address_challenge_type);
  writer.write(token);
  return writer;
}

/// `datagram` is of wire::Family::reachability.
inline std::optional<std::uint64_t> parse_address_challenge(ByteView datagram) {
  wire::Reader reader(datagram);
  reader.read_bytes(wire::header_size - sizeof(address_challenge_type));
  const auto type = reader.read<std::uint8_t>();
  const auto token = reader.read<std::uint64_t>();
  return reader.is_complete() && type == address_challenge_type ? std::optional(token)
                                                                : std::nullopt;
}

}  // namespace cedarline::directory
