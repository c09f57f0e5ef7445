#pragma once

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/group.hpp"

namespace cedarline::presence {

/// A set of leases with distinct addresses, as one immutable roster in ring order for each group.
class MemberView {
 public:
  MemberView(RecordPool* pool, std::uint32_t depth);

  std::size_t size() const { return size_; }
  std::uint32_t get_depth() const { return depth_; }
  void set_depth(std::uint32_t depth);

  /// Returns the roster of the group that contains `position`. Any change invalidates it.
  const Roster& get_roster(Position position) const {
    return *rosters_[Group::from_position(position, depth_).index];
  }
  /// Returns the lease of `address`, or 0.
  Lease find_lease(const Address& address) const;
  bool contains(Lease lease) const;

  // In these, `group` may have any depth, and leases are in ring order.
  std::vector<Lease> list_leases(Group group) const;
  std::uint32_t compute_digest(Group group) const;
  void replace_leases(Group group, std::span<const Lease> leases);

 private:
  RecordPool* pool_;
  std::uint32_t depth_;
  std::vector<SharedRoster> rosters_;
  std::size_t size_ = 0;
};

}  // namespace cedarline::presence
