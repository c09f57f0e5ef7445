// The only majority arithmetic of the directory. Each constructor names what is counted.
#pragma once

#include <algorithm>

#include "directory/recovery/status.pb.h"

namespace cedarline::directory::recovery {

class Quorum {
 public:
  /// Of disks, however many replicas are absent.
  static Quorum from_replica_count(std::size_t replica_count) { return Quorum(replica_count); }
  /// Of the committed replica count. It is what a write needs.
  static Quorum from_configuration(const Configuration& configuration) {
    return Quorum(configuration.replica_count());
  }
  /// etcd's own, of its voters: stopped ones and placeholders count.
  static Quorum from_voter_count(std::size_t voter_count) { return Quorum(voter_count); }

  std::uint32_t get_size() const { return total_ / 2 + 1; }
  bool is_reached_by(std::size_t count) const { return count >= get_size(); }
  /// What a write needs while `voting_count` replicas vote. Only `recover` lets that be a minority.
  std::size_t get_copy_count(std::size_t voting_count) const {
    return std::min<std::size_t>(voting_count, get_size());
  }
  /// With fewer voters, etcd would commit on fewer than get_size disks.
  std::uint32_t get_voter_count_min() const { return 2 * (get_size() - 1); }
  /// A write is on get_size disks, of which a minority of the total may be rolled back unnoticed.
  /// So a formation may lack this many participants: one of an even total, and none of an odd one.
  std::uint32_t get_missing_count_max() const { return total_ % 2 == 0 ? 1 : 0; }

 private:
  explicit Quorum(std::size_t total) : total_(static_cast<std::uint32_t>(total)) {}

  std::uint32_t total_;
};

}  // namespace cedarline::directory::recovery
