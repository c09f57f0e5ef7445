#pragma once

#include "base/enum_names.hpp"
#include "base/time.hpp"

namespace cedarline::harness {

enum class NatClass : std::uint8_t {
  public_address,
  cone,  ///< Port-restricted.
  symmetric,
  udp_blocked,
};

/// Common to all hosts of a run.
struct LinkParameters {
  /// The round-trip time of a pair of hosts is fixed, and uniform in this range.
  Duration rtt_min{};
  Duration rtt_max{};
  /// Each packet is delayed by up to this much more.
  Duration jitter{};
  /// Per packet, one way.
  double loss = 0;
  /// The mean length of a run of lost packets; losses are independent at 1 or less.
  double loss_burst_mean = 1;
  Duration mapping_timeout = 30s;
  /// The widths of uniform ranges that start at the values above. Each pair of hosts has its own
  /// jitter and loss, and each host its own mapping timeout.
  Duration jitter_spread{};
  double loss_spread = 0;
  Duration mapping_timeout_spread{};
};

/// The network faults that are in force on one host.
struct Impairment {
  enum class Partition : std::uint8_t { none, from_directory, from_all };

  Partition outbound_partition = Partition::none;
  Partition inbound_partition = Partition::none;
  /// Both apply to what the host sends and to what it receives.
  double extra_loss = 0;
  Duration extra_delay{};

  bool operator==(const Impairment&) const = default;
};

}  // namespace cedarline::harness

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::NatClass> =
    std::to_array<std::string_view>({"public", "cone", "symmetric", "udp_blocked"});
