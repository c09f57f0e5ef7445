#pragma once

#include <mutex>

#include "directory/core/authority.hpp"
#include "directory/core/roster_table.hpp"
#include "protocol/witness/roster_map.hpp"

namespace cedarline::directory {

/// The signed rosters that supernodes fetch: those that have had a lease, and are not retiring.
/// Thread-safe.
class RosterPublisher {
 public:
  RosterPublisher(const crypto::Suite& suite, const Authority& authority)
      : suite_(suite), authority_(authority) {}

  /// Signs what is new, and everything after a change of the directory's keys. The caller holds the
  /// state's lock.
  void publish_rosters(const RosterTable& table);

  std::uint64_t get_digest() const { return digest_; }
  std::optional<wire::Writer> answer_query(ByteView datagram) const;

 private:
  const crypto::Suite& suite_;
  const Authority& authority_;
  std::atomic<std::uint64_t> digest_ = 0;

  mutable std::mutex mutex_;
  const DirectoryKeys* keys_ = nullptr;
  /// By position.
  std::map<std::uint64_t, witness::SignedRoster> rosters_;
  witness::RosterMap map_;
};

}  // namespace cedarline::directory
