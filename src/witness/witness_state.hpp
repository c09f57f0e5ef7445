// Everything that a witness stores. Invariants:
// - It signs for a roster only while the table has every floor through that roster's position.
// - It keeps a user's floor while any roster that may still sign covers that user.
// - A roster that has stopped signing never starts again under the same key.
#pragma once

#include <map>

#include "witness/floor_table.hpp"
#include "witness/membership.hpp"
#include "witness/signature_marks.hpp"

namespace cedarline::witness {

class WitnessState {
 public:
  /// Beyond these, the next addition forgets the earliest membership.
  static constexpr std::size_t active_memberships_max = 16;
  static constexpr std::size_t ended_memberships_max = 64;

  FloorTable& get_table() { return table_; }
  SignatureMarks& get_marks() { return marks_; }

  Membership* find_membership(const RosterId& id);
  /// Returns null for a roster that may have been forgotten.
  Membership* add_membership(const RosterId& id, const UserRange& range);

  /// Returns whether the roster is neither retired nor of an earlier history than the table.
  bool is_active(const RosterId& id, const Membership& membership) const;
  /// Returns whether it is active, and its table is complete.
  bool is_loaded(const RosterId& id, const Membership& membership) const;
  bool has_active_membership() const;

  void retire_membership(Membership& membership, std::uint32_t retirement_mark);
  /// Adds to each membership's silence, and forgets those that the directory has given up. Returns
  /// whether there were any.
  bool add_silence(Duration duration);

  /// Writes all but the table.
  void write_memberships(proto::StoredState& record) const;
  /// Replaces the memberships and the marks, and merges the table. Returns false for a malformed
  /// record.
  bool merge_record(const proto::StoredState& record, bool is_snapshot);

 private:
  std::optional<std::uint64_t> find_table_position(const UserRange& range) const;
  void forget_membership(RosterId id);
  void forget_excess_memberships();
  void erase_uncovered_users();

  FloorTable table_;
  SignatureMarks marks_;
  std::map<RosterId, Membership> memberships_;
  /// No roster up to this one is added.
  std::optional<RosterId> last_forgotten_id_;
};

}  // namespace cedarline::witness
