#pragma once

#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"
#include "crypto/suite.hpp"

namespace cedarline::directory {

/// A peer that has offered a witness key, as of its latest role report.
struct WitnessCandidate {
  UserId user{};
  crypto::PublicKey key{};
  Address address;
  Role role = Role::client;
  /// Its own claim, unlike the other fields.
  std::uint32_t uplink_kbps = 0;
  Duration uptime{};
  /// In the pool's time.
  Duration report_time{};
  /// See proto::RoleReport.
  std::uint64_t state_location = 0;
  /// Of the session that has offered the key; 0 if it is unknown.
  std::uint32_t login_epoch = 0;
  /// It is reachable, but lacks the uptime of a candidate. Only a provisional roster takes it.
  bool is_unproven = false;
};

/// One entry for each account. A full table tends to keep the longest uptimes.
class WitnessCandidates {
 public:
  /// Twice the members of the greatest number of shards.
  static constexpr std::size_t size_max = 65'536;

  void add_candidate(const WitnessCandidate& candidate) {
    std::size_t index = candidates_.size();
    if (const auto match = indices_.find(candidate.user); match != indices_.end()) {
      index = match->second;
    } else if (candidates_.size() < size_max) {
      candidates_.emplace_back();
    } else {
      index = hash_integers(candidate.user, candidate.report_time.count()) % size_max;
      const WitnessCandidate& other = candidates_[index];
      if (other.uptime >= candidate.uptime &&
          candidate.report_time - other.report_time < absence_max) {
        return;
      }
      indices_.erase(other.user);
    }
    indices_[candidate.user] = index;
    candidates_[index] = candidate;
  }

  void remove_candidate(UserId user) {
    if (const auto match = indices_.find(user); match != indices_.end()) {
      const std::size_t index = match->second;
      candidates_[index] = candidates_.back();
      indices_[candidates_[index].user] = index;
      candidates_.pop_back();
      indices_.erase(user);
    }
  }

  const WitnessCandidate* find_candidate(UserId user) const {
    const auto match = indices_.find(user);
    return match == indices_.end() ? nullptr : &candidates_[match->second];
  }
  const std::vector<WitnessCandidate>& get_candidates() const { return candidates_; }

 private:
  static constexpr Duration absence_max = 10min;

  std::vector<WitnessCandidate> candidates_;
  absl::flat_hash_map<UserId, std::size_t> indices_;
};

}  // namespace cedarline::directory
