// The rosters and witness addresses that an eligible peer has verified, in memory and on disk.
#pragma once

#include <absl/container/btree_map.h>

#include "overlay/component.hpp"
#include "protocol/witness/address_change.hpp"
#include "protocol/witness/roster_map.hpp"

namespace cedarline::supernode {

class RosterCache {
 public:
  /// Loads the stored record.
  explicit RosterCache(overlay::Context& context);

  const witness::RosterMap& get_rosters() const { return rosters_; }
  /// Both verify the signature, and return whether the cache has changed.
  bool add_roster(const witness::SignedRoster& roster);
  bool add_change(const witness::AddressChange& change);

  /// Returns the address of the member's latest change, or else that of its roster.
  Address get_address(const witness::Member& member) const;
  /// Returns the entry of the latest roster that has it.
  std::optional<witness::Member> find_member(const witness::MemberId& id) const;
  const witness::AddressChange* find_change(const witness::MemberId& id) const;

  std::uint64_t compute_change_digest() const;
  /// Both results fit a link's payload. If the fingerprints do not, they cover only a random
  /// interval, from the first listed to the last. Of too many missing changes, random ones are
  /// sent.
  Bytes encode_change_fingerprints() const;
  Bytes encode_missing_changes(ByteView fingerprints) const;

  /// Writes the record if it has changed, but a large one not at every change.
  void store_changes(TimePoint now);

 private:
  /// Erases the changes of the witnesses that are on no roster.
  void erase_former_members();
  std::vector<const witness::AddressChange*> shuffle_changes() const;

  overlay::Context& context_;
  witness::RosterMap rosters_;
  /// Only of the members of `rosters_`.
  absl::btree_map<witness::MemberId, witness::AddressChange> changes_;
  bool is_stored_ = true;
  /// The earliest time of the next write.
  TimePoint store_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
