// A peer's persisted record of its own runs, from which it judges whether it is fit to serve.
#pragma once

#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::supernode {

/// Older runs are forgotten, so a repaired machine regains its reputation.
inline constexpr std::size_t past_runs_max = 16;

struct PastRun {
  std::chrono::seconds duration{};
  bool has_crashed = false;  ///< It ended without a graceful shutdown.
  bool operator==(const PastRun&) const = default;
};

struct UptimeHistory {
  std::vector<PastRun> runs;  ///< The oldest first.
  /// Uptime with which the next start begins, once. It describes a peer that is already running
  /// when a scenario starts; a peer itself always stores 0.
  std::chrono::seconds initial_uptime{};
  /// Consecutive short terms as a supernode. Each doubles the wait before the next promotion.
  std::uint8_t flap_count = 0;
  /// The public address at which dial-backs last reached the peer, or zero.
  Address reachable_address;
  /// The capacity of the uplink at that address, or 0 if it is not measured.
  std::uint32_t uplink_kbps = 0;
  /// The last public address, whatever the verdict. A firewall keeps its flows over a restart.
  Address public_address;
  /// The last verdict was that dial-backs do not arrive.
  bool is_unreachable = false;
  bool operator==(const UptimeHistory&) const = default;
};

/// Returns the StateKey::uptime_history record, with the last past_runs_max runs.
Bytes encode_uptime_history(const UptimeHistory& history);
std::optional<UptimeHistory> decode_uptime_history(ByteView record);

/// Returns a score in (0, 1): 0.5 without any record, above 0.9 after several runs of hours, and
/// below 0.3 after several crashes within minutes of the start.
double compute_reliability(const std::vector<PastRun>& runs, Duration current_uptime);

}  // namespace cedarline::supernode
