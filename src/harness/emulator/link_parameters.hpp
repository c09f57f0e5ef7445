#pragma once

#include <algorithm>

#include "base/enum_names.hpp"
#include "base/random.hpp"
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
  /// The shares of datagrams that arrive twice, and that are held back so that later ones pass.
  double duplicate = 0;
  double reorder = 0;
};

/// Fixed for a pair of hosts.
struct PathParameters {
  Duration rtt;
  Duration jitter;
  double loss;
};

inline PathParameters draw_path_parameters(const LinkParameters& parameters, std::uint64_t seed,
                                           std::uint32_t first_ip, std::uint32_t second_ip) {
  const auto [low_ip, high_ip] = std::minmax(first_ip, second_ip);
  SeededRandom random(seed ^ mix_bits((std::uint64_t{high_ip} << 32) | low_ip));
  PathParameters path{random.draw_duration(parameters.rtt_min, parameters.rtt_max),
                      parameters.jitter, parameters.loss};
  if (parameters.jitter_spread > Duration{} || parameters.loss_spread > 0) {
    path.jitter += random.draw_duration({}, parameters.jitter_spread);
    path.loss += random.draw_fraction() * parameters.loss_spread;
  }
  return path;
}

/// Home routers buffer about this much before they drop.
inline constexpr Duration default_queue_delay_max = 1s;

/// The true properties of one host's connection. Its peer is told none of them.
struct AccessLink {
  std::uint32_t uplink_kbps = 0;
  /// The depth of the uplink's buffer.
  Duration queue_delay_max = default_queue_delay_max;
  /// Added to what the host sends and to what it receives.
  Duration extra_delay{};
};

/// The faults that are in force on one host.
struct Impairment {
  enum class Partition : std::uint8_t { none, from_directory, from_all };

  Partition outbound_partition = Partition::none;
  Partition inbound_partition = Partition::none;
  /// The host exchanges no packet with the hosts of other regions.
  bool is_isolated = false;
  /// One bit for each replica on the other side of a split.
  std::uint16_t unreachable_replica_mask = 0;
  /// Both apply to what the host sends and to what it receives.
  double extra_loss = 0;
  Duration extra_delay{};
  /// The share of the uplink that the owner's other traffic takes.
  double cross_traffic_share = 0;
  /// The peer handles each input up to this late.
  Duration busy_delay{};

  bool operator==(const Impairment&) const = default;
};

}  // namespace cedarline::harness

template <>
inline constexpr auto cedarline::enum_names<cedarline::harness::NatClass> =
    std::to_array<std::string_view>({"public", "cone", "symmetric", "udp_blocked"});
