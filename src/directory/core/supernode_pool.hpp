#pragma once

#include <deque>
#include <functional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "directory/core/log.pb.h"
#include "directory/core/standing_table.hpp"
#include "directory/core/uptime_table.hpp"
#include "directory/core/witness_candidates.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

inline constexpr Duration established_uptime = 1h;
/// From this many supernodes on, their reports are a large part of the log.
inline constexpr std::uint32_t large_pool_size_min = 8192;

/// The peers that have lately reported their role. Reports age only while the log commits, so a
/// directory outage does not empty the pool, which peers would take for the greatest deficit.
class SupernodePool {
 public:
  /// `store` keeps the observed uptimes, and may be null.
  explicit SupernodePool(KeyValueStore* store = nullptr) : uptimes_(store) {}

  struct Member {
    UserId user{};
    Duration report_time{};
    Address address;
    std::uint16_t primary_client_count = 0;
    std::uint16_t free_slot_count = 0;
    /// Those that are not supernodes, up to 255.
    std::uint8_t client_count = 0;
    Role role = Role::client;
    bool is_unreachable = false;
    bool is_established = false;
  };

  void add_report(UserId user, const proto::PoolMember& report);
  /// A witness offer is half of a report's command. This removes it from most of a supernode's,
  /// unless it names a new key. The rest inform the replicas that lack it.
  void abbreviate_report(Random& random, UserId user, proto::PoolMember& report) const;
  /// Removes the peer from every list, and lists its address as evicted.
  void remove_banned_member(UserId user, const Address& address);
  void remove_banned_members(const std::function<bool(UserId, const Address&)>& is_banned);
  std::span<const Member> get_supernodes() const { return supernodes_; }
  void advance_time(Duration elapsed) { time_ += elapsed; }
  /// `user`, who asks from `source`, has attached to none of `supernodes`.
  void add_complaints(UserId user, const Address& source, std::span<const Address> supernodes);
  /// Linear in the pool's size. `session_count` bounds the sign-ins that a storm can bring.
  void expire_reports(std::size_t session_count);

  /// Prefers supernodes that reported on time and have free slots, and distinct failure domains.
  /// Those of `proposed` that are on time and have free slots come first, and then two
  /// established ones: those with an observed uptime of established_uptime.
  AddressSample sample_supernodes(Random& random, std::span<const Address> proposed = {}) const;
  /// Prefers peers that reported lately, and candidates among them.
  AddressSample sample_partners(Random& random, UserId requester) const;
  /// Returns whether a supernode, draining or not, has lately reported from `address`.
  bool is_reporting(const Address& address) const {
    return report_times_.contains(address.to_integer());
  }
  /// Returns a supernode for `auditor` to test, among a few that `choice` selects.
  std::optional<Address> select_audit_target(UserId auditor, std::uint64_t choice) const;
  /// Returns whether every supernode has had the time to report since this replica started.
  bool is_complete() const;
  /// An eviction is suspended while the pool is empty.
  Listing get_listing(const Address& address) const;
  Duration get_observed_uptime(UserId user) const { return uptimes_.get_uptime(user); }
  const WitnessCandidates& get_witness_candidates() const { return witness_candidates_; }
  /// Returns whether it has reported on time, is reachable, and is neither draining nor evicted.
  bool is_available(const WitnessCandidate& candidate) const;
  std::uint64_t get_primary_client_count() const { return primary_client_count_; }
  /// Returns whether that count shows the demand, because most supernodes have reported free slots.
  bool has_admitted_all_clients() const;
  std::uint32_t get_supernode_count() const;
  std::uint32_t get_candidate_count() const {
    return static_cast<std::uint32_t>(candidate_report_times_.size());
  }
  void fill_status(ReplicaStatus& status) const;

  /// A part of the pool, which a restarted replica hands out until all have reported again.
  proto::PoolSnapshot create_snapshot() const;
  void restore_snapshot(const proto::PoolSnapshot& snapshot);

 private:
  /// Applies the report's evidence, and sets the member's role and flags from its standing.
  void evaluate_evidence(Member& member, const proto::RoleReport& report);
  void update_witness_candidate(const Member& member, const proto::PoolMember& report);
  void remove_supernode(UserId user);
  bool is_overdue(const Member& member) const {
    return time_ - member.report_time > report_overdue_age;
  }
  bool is_available(const Address& address) const;
  void add_established_supernodes(Random& random, AddressSample& sample) const;

  Duration time_{};
  std::vector<Member> supernodes_;
  /// An account has one entry, whatever the number of addresses that it reports from.
  absl::flat_hash_map<UserId, std::size_t> supernode_indices_;
  /// Of the supernodes with free slots, by Address::to_integer.
  absl::flat_hash_map<std::uint64_t, Duration> free_slot_report_times_;
  /// The same for all that may hold clients.
  absl::flat_hash_map<std::uint64_t, Duration> report_times_;
  /// The same for the banned ones.
  absl::flat_hash_map<std::uint64_t, Duration> ban_times_;
  /// The last to report free slots.
  Address latest_supernode_;
  absl::flat_hash_map<UserId, Duration> candidate_report_times_;
  /// The last clients and candidates to report, oldest first.
  std::deque<Member> partners_;
  StandingTable standings_;
  UptimeTable uptimes_;
  WitnessCandidates witness_candidates_;
  Duration uptime_expiry_time_{};
  /// As of expire_reports. Empty if their free slots are too few for a storm's sign-ins.
  std::vector<Address> established_supernodes_;
  std::uint32_t unreachable_count_ = 0;
  std::uint32_t loopback_count_ = 0;
  std::uint64_t primary_client_count_ = 0;
  std::uint64_t client_count_ = 0;
  std::uint64_t free_slot_count_ = 0;
  std::uint32_t restored_supernode_count_ = 0;
};

}  // namespace cedarline::directory
