#pragma once

#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "directory/core/replacement_table.hpp"
#include "directory/core/session_table.hpp"
#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::directory {

/// A notice that an applied sign-in requires.
struct Takeover {
  NewSession session;
  UserId recipient{};
  /// The recipient's.
  LocationHint hint{};
  /// Set if the replaced process has probably exited: the sign-in is a resume, and there was no
  /// call. It is the replica that proposed the sign-in, which sends the notice in a batch.
  std::optional<std::uint8_t> sender_index;
  /// With `sender_index`: the supernode that is to look the recipient up.
  Address lookup_supernode;
  /// The replaced session may be in a call.
  bool has_parties = false;
};

/// Finds who must learn that a session has been replaced: its own device, and the parties of its
/// recent permits and call validations. Only a user's own requests displace the parties that it has
/// named.
///
/// The parties, and the takeovers that every replica sends, are kept for one to two periods, also
/// in the store: as one record for each log entry that added any.
class TakeoverTable {
 public:
  /// In service time. A call is validated at least once in it.
  static constexpr Duration period = call_validation_interval_max + 30s;

  /// Reports the stored takeovers again.
  TakeoverTable(KeyValueStore& store, const SessionTable& sessions);

  void record_call(UserId user, UserId party);
  /// `has_certificate` is false for a command of version 0.2, whose items have no process counter.
  void record_takeover(const SessionTable& sessions, const ReplacementTable& replacements,
                       const SessionRow& replaced, const SessionRow& row,
                       std::optional<std::uint8_t> resume_proposer_index, bool has_certificate);
  /// The tickets of earlier sessions outlast a sign-out, so the presence index needs this notice.
  void record_login_after_sign_out(const SessionRow& row);
  /// Witnesses have named `party` as that of a session that `row` has replaced.
  void record_witnessed_party(const SessionRow& row, const SessionRow& party);
  void start_period();
  void persist_changes();
  std::vector<Takeover> take_takeovers() { return std::exchange(takeovers_, {}); }

 private:
  /// The most recent is last.
  using Parties = absl::InlinedVector<UserId, 2>;

  struct Period {
    /// Returns false if `user` already has `party`.
    bool add_party(UserId user, UserId party);
    void erase_party(UserId user, UserId party);

    /// By the user whose requests named them.
    absl::flat_hash_map<UserId, Parties> parties;
    /// The same pairs, with the party first.
    absl::btree_set<std::pair<UserId, UserId>> requesters;
    std::vector<std::uint64_t> record_numbers;
  };

  void load_record(ByteView value);
  /// Those that `user` has named come first.
  std::vector<UserId> list_parties(UserId user) const;
  void erase_call(UserId user, UserId party);
  void add_stored_takeover(const Takeover& takeover, bool has_certificate);

  KeyValueStore& store_;
  Period current_;
  Period previous_;
  std::uint64_t next_record_number_ = 0;
  Bytes unwritten_items_;
  std::vector<Takeover> takeovers_;
};

}  // namespace cedarline::directory
