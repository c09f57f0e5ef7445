// What a witness knows of each user in one history. Every value only rises.
#pragma once

#include <functional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "crypto/ticket.hpp"
#include "protocol/directory/directive.hpp"
#include "protocol/witness/permit.hpp"
#include "witness/state.pb.h"

namespace cedarline::witness {

class FloorTable {
 public:
  /// With more changed users, the next write is a snapshot.
  static constexpr std::size_t changed_users_max = 2048;

  explicit FloorTable(std::uint32_t history = 0) : history_(history) {}

  std::uint32_t get_history() const { return history_; }

  /// Returns whether the login epoch has risen.
  bool raise_floor(const directory::Floor& floor);

  /// Returns whether `session` passes the user's floor, and no later process has been confirmed.
  bool is_current(const link::SessionId& session) const;
  /// Returns true only if another installation has logged in after the login of `session`.
  bool is_taken_over(const link::SessionId& session, std::uint32_t installation_tag) const;
  /// Returns whether the directory has stated, or the login of `session` has confirmed, a later
  /// list version.
  bool is_list_outdated(const link::SessionId& session, std::uint32_t list_version) const;

  bool is_presence_outdated(const link::SessionId& session,
                            directory::InvisibilityVersion version) const;
  /// Returns whether the version has risen.
  bool raise_invisibility_version(UserId user, directory::InvisibilityVersion version);

  /// `version` is the user's latest, and stands for an `invisible` that the directory lacks. A
  /// floor or a confirmation that has a later version ends that, and so does a floor that has the
  /// same. Returns whether it is new.
  bool add_unstored_choice(UserId user, directory::InvisibilityVersion version);
  const absl::btree_map<UserId, directory::InvisibilityVersion>& get_unstored_choices() const {
    return unstored_choices_;
  }

  /// Returns whether another process has been confirmed with the same epoch.
  bool has_other_process(const crypto::TicketClaims& claims) const;
  /// Returns whether the record has changed.
  bool record_process(const crypto::TicketClaims& claims, std::uint32_t list_version);

  /// The directory has resumed `session`, whose key is not known. Returns whether that is news.
  bool record_resume(const link::SessionId& session);

  void erase_users(const std::function<bool(UserId)>& predicate);

  bool needs_snapshot() const { return needs_snapshot_; }
  /// Writes the users that have changed since the last snapshot. Once these writes together are as
  /// large as the table, the next write is a snapshot.
  void write_changes(proto::StoredState& record);
  void write_snapshot(proto::StoredState& record);
  /// Merges by maximum. Returns false for a malformed record.
  bool merge_record(const proto::StoredState& record, bool is_snapshot);

 private:
  struct ProcessRecord {
    Epoch epoch{};
    std::uint32_t list_version = 0;
    /// The first bytes of the ticket's signing key, or 0 until its confirmation.
    std::uint32_t key_prefix = 0;
    auto operator<=>(const ProcessRecord&) const = default;
  };

  /// What the directory has stated beside a user's floors. See directory::Floor.
  struct Detail {
    /// Of the login that `installation_tag` has made.
    std::uint32_t login_epoch = 0;
    std::uint32_t installation_tag = 0;
    std::uint32_t list_version = 0;
    bool operator==(const Detail&) const = default;
  };

  bool raise_login_epoch(UserId user, std::uint32_t login_epoch);
  void raise_detail(UserId user, const Detail& detail);
  std::uint32_t find_confirmed_list_version(const link::SessionId& session) const;
  bool raise_process(UserId user, const ProcessRecord& record);
  void mark_changed(UserId user);
  void clear_changes();

  std::uint32_t history_;
  absl::btree_map<UserId, std::uint32_t> floors_;
  absl::btree_map<UserId, Detail> details_;
  absl::btree_map<UserId, ProcessRecord> processes_;
  absl::btree_map<UserId, directory::InvisibilityVersion> invisibility_versions_;
  /// The only part that shrinks. An entry that a restart brings back is only reported again.
  absl::btree_map<UserId, directory::InvisibilityVersion> unstored_choices_;
  /// Incomplete while needs_snapshot_ is set.
  absl::btree_set<UserId> changed_users_;
  /// The sum of the sizes of `changed_users_` in the writes since the last snapshot.
  std::size_t written_change_count_ = 0;
  bool needs_snapshot_ = false;
};

}  // namespace cedarline::witness
