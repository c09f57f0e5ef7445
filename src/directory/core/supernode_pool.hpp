#pragma once

#include <deque>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "directory/core/log.pb.h"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

/// The peers that have lately reported their role. Reports age only while the log commits, so a
/// directory outage does not empty the pool, which peers would take for the greatest deficit.
class SupernodePool {
 public:
  void add_report(UserId user, const proto::PoolMember& report);
  void advance_time(Duration elapsed) { time_ += elapsed; }
  /// Linear in the pool's size.
  void expire_reports();

  /// Prefers supernodes that reported on time and have free slots, and distinct failure domains.
  /// Those of `proposed` that are on time and have free slots come first.
  AddressSample sample_supernodes(Random& random, std::span<const Address> proposed = {}) const;
  /// Prefers peers that reported lately, and candidates among them.
  AddressSample sample_partners(Random& random, UserId requester) const;
  /// Returns whether a supernode, draining or not, has lately reported from `address`.
  bool is_reporting(const Address& address) const {
    return report_times_.contains(address.to_integer());
  }
  std::uint32_t get_supernode_count() const;
  std::uint32_t get_candidate_count() const {
    return static_cast<std::uint32_t>(candidate_report_times_.size());
  }
  void fill_status(ReplicaStatus& status) const;

  /// A part of the pool, which a restarted replica hands out until all have reported again.
  proto::PoolSnapshot create_snapshot() const;
  void restore_snapshot(const proto::PoolSnapshot& snapshot);

 private:
  struct Member {
    UserId user{};
    Duration report_time{};
    Address address;
    std::uint16_t primary_client_count = 0;
    std::uint16_t free_slot_count = 0;
    Role role = Role::client;
  };

  void remove_supernode(UserId user);

  Duration time_{};
  std::vector<Member> supernodes_;
  /// An account has one entry, whatever the number of addresses that it reports from.
  absl::flat_hash_map<UserId, std::size_t> supernode_indices_;
  /// Of the supernodes with free slots, by Address::to_integer.
  absl::flat_hash_map<std::uint64_t, Duration> free_slot_report_times_;
  /// The same for all that may hold clients.
  absl::flat_hash_map<std::uint64_t, Duration> report_times_;
  absl::flat_hash_map<UserId, Duration> candidate_report_times_;
  /// The last clients and candidates to report, oldest first.
  std::deque<Member> partners_;
  std::uint64_t primary_client_count_ = 0;
  std::uint64_t free_slot_count_ = 0;
  std::uint32_t restored_supernode_count_ = 0;
};

}  // namespace cedarline::directory
