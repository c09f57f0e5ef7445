// The query behind `cedarline status`, sent to a replica's client address. Anyone may ask, but only
// a holder of the directory's key file can verify the reply.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "crypto/suite.hpp"
#include "protocol/directory/recovery_advice.hpp"

namespace cedarline::directory {

inline constexpr Duration telemetry_window = 120s;

/// What clients have reported within telemetry_window. CallResult defines the three counts.
struct RecentTelemetry {
  std::uint32_t success_count = 0;
  std::uint32_t failure_count = 0;
  std::uint32_t unanswered_count = 0;
  std::uint64_t client_time_ms = 0;
  std::uint64_t unattached_time_ms = 0;

  RecentTelemetry& operator+=(const RecentTelemetry& other) {
    success_count += other.success_count;
    failure_count += other.failure_count;
    unanswered_count += other.unanswered_count;
    client_time_ms += other.client_time_ms;
    unattached_time_ms += other.unattached_time_ms;
    return *this;
  }
  bool operator==(const RecentTelemetry&) const = default;
};

/// What a replica has lately heard from the witnesses. Shares of the users are in parts per
/// million.
struct WitnessStatus {
  static constexpr std::uint32_t whole_ppm = 1'000'000;

  /// Those whose calls would go on without the directory, and the shortest time for which.
  std::uint32_t coverage_ppm = 0;
  std::uint32_t lease_remaining_s = 0;
  /// Those whose takeovers wait for absent witnesses or for an earlier history, and the longest
  /// time for which they may.
  std::uint32_t blocked_ppm = 0;
  std::uint32_t blocked_remaining_s = 0;
  std::uint32_t roster_count = 0;
  /// The unfinished ones.
  std::uint32_t fence_count = 0;

  double get_coverage() const { return static_cast<double>(coverage_ppm) / whole_ppm; }
  double get_blocked_share() const { return static_cast<double>(blocked_ppm) / whole_ppm; }
  /// As in the alert WitnessLeaseEnding.
  bool is_lease_ending() const {
    return coverage_ppm > 0 && std::chrono::seconds(lease_remaining_s) < 1h;
  }
  bool operator==(const WitnessStatus&) const = default;
};

struct ReplicaStatus {
  std::uint32_t replica_index = 0;
  /// The log has lately committed an entry of this replica, so it is current and has a quorum.
  bool is_serving = false;
  std::uint64_t revision = 0;

  /// The pool of the whole network: every replica sees every role report.
  std::uint32_t supernode_count = 0;
  std::uint32_t candidate_count = 0;
  /// Not in supernode_count: those that clients report they cannot reach, and those that have
  /// failed their audits within eviction_duration.
  std::uint32_t unreachable_supernode_count = 0;
  std::uint32_t evicted_supernode_count = 0;
  /// In supernode_count, but listed at an address that only their own host reaches.
  std::uint32_t loopback_supernode_count = 0;
  std::uint64_t primary_client_count = 0;
  std::uint64_t free_slot_count = 0;

  /// New sign-ins are being given retry slots.
  bool is_shedding = false;
  /// The sign-ins per second that this replica admits at most. It is 0 while the replica is neither
  /// saturated nor capped, because its capacity is then unknown.
  std::uint32_t admission_rate = 0;
  /// The time until the last booked retry slot.
  std::uint32_t backlog_ms = 0;

  std::optional<RecoveryAdvice> recovery_advice;

  /// Of the reports that this replica received. Each goes to one replica.
  RecentTelemetry telemetry;

  /// 0 from an earlier version.
  std::uint64_t network_id = 0;
  /// Of the configuration that it has loaded. Absent from an earlier version.
  std::optional<std::uint32_t> network_serial;
  bool is_network_file_damaged = false;
  /// The overlay::History of its log, set only while `sign-network` may sign it.
  std::uint32_t history_number = 0;
  std::uint32_t resize_count = 0;
  std::uint8_t replica_count = 0;

  WitnessStatus witnesses;
  /// The set of replicas without any one of which the others would keep serving.
  std::uint8_t spare_replicas = 0;

  bool operator==(const ReplicaStatus&) const = default;
};

/// The request is padded to the size of the reply, which repeats `nonce`.
Bytes encode_status_request(std::uint64_t nonce);
std::optional<std::uint64_t> parse_status_request(ByteView datagram);

Bytes encode_status_reply(std::uint64_t nonce, const ReplicaStatus& status);
std::optional<ReplicaStatus> parse_status_reply(ByteView datagram, std::uint64_t expected_nonce);

/// Returns `reply` with an authentication tag as its last field.
Bytes append_status_tag(const crypto::Suite& suite, const crypto::Key& root_secret, Bytes reply);
bool has_valid_status_tag(const crypto::Suite& suite, const crypto::Key& root_secret,
                          ByteView reply);

}  // namespace cedarline::directory
