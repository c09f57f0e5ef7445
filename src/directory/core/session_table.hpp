#pragma once

#include <array>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "crypto/ticket.hpp"
#include "directory/core/storage.hpp"
#include "protocol/directory/location_hint.hpp"

namespace cedarline::directory {

/// Returns the tag of the password sign-in that creates `owner_id`, which is a keyed hash.
constexpr crypto::LoginTag derive_login_tag(std::uint64_t owner_id) {
  return crypto::LoginTag{static_cast<std::uint32_t>(owner_id) | (1U << 31)};
}

inline constexpr int previous_counter_bit_count = 31 - process_counter_bit_count;
/// Stands for every higher counter too, so it identifies no session.
inline constexpr std::uint32_t previous_counter_max = (1U << previous_counter_bit_count) - 1;

/// Everything that a resume reads and writes, in one cache line.
struct alignas(64) SessionRow {
  UserId user{};
  /// Identifies the device that may resume; 0 after a sign-out.
  std::uint64_t owner_id = 0;
  /// Identifies the current session; 0 after a sign-out, or the expiry of the certificate.
  std::uint64_t session_id = 0;
  /// The login epoch. Only ReplicatedState::raise_login_epoch changes it.
  std::uint32_t epoch = 0;
  /// Advances with each password sign-in and password change.
  std::uint32_t generation = 0;
  /// The process counter of the current session.
  std::uint32_t resume_counter : process_counter_bit_count = 0;
  /// The low bits of the previous session's resume_counter.
  std::uint32_t previous_counter : previous_counter_bit_count = 0;
  /// Whether the previous session had another login epoch.
  std::uint32_t starts_login : 1 = 0;
  /// Of the session's last applied write.
  std::uint32_t write_sequence = 0;
  /// A copy of Account::list_version.
  std::uint32_t list_version : 27 = 0;
  /// See InboxStore.
  std::uint32_t has_unread_inbox : 1 = 0;
  /// A copy of AccountAttributes::chosen_presence.
  std::uint32_t chosen_presence : 3 = 0;
  /// Whether Account::blocked has entries. If not, a ring permit reads nothing from the store.
  std::uint32_t has_blocked_users : 1 = 0;
  LocationHint hint{};
  /// The low byte of the sequence of the last hint update.
  std::uint8_t hint_sequence = 0;
  /// The low byte of the previous session's write_sequence.
  std::uint8_t previous_write_sequence = 0;

  /// Returns the epoch of the last session. A revocation has raised `epoch` past its login.
  Epoch get_epoch() const {
    return make_epoch(session_id == 0 && epoch > 0 ? epoch - 1 : epoch, resume_counter);
  }

  /// The owner of an expired certificate can still resume, and its session may be running.
  bool may_have_process() const { return session_id != 0 || owner_id != 0; }

  /// Returns whether a process with `session_epoch` is the current one, or may resume after it.
  bool accepts_epoch(Epoch session_epoch) const {
    return session_id != 0 && get_login_epoch(session_epoch) == epoch &&
           session_epoch >= get_epoch();
  }

  /// Returns whether the owner has started a process with `session_epoch`, which has not resumed.
  bool awaits_resume(std::uint64_t device_owner_id, Epoch session_epoch) const {
    return owner_id == device_owner_id && accepts_epoch(session_epoch) &&
           session_epoch != get_epoch();
  }

  /// Returns whether the current session has directly replaced the one with `session_epoch`.
  bool follows_session(Epoch session_epoch) const {
    return get_login_epoch(session_epoch) + starts_login == get_login_epoch(get_epoch()) &&
           get_process_counter(session_epoch) == previous_counter &&
           previous_counter != previous_counter_max;
  }

  crypto::LoginTag get_login_tag() const {
    return resume_counter != 0 ? crypto::make_resume_tag(generation) : derive_login_tag(owner_id);
  }

  bool operator==(const SessionRow&) const = default;
};
static_assert(sizeof(SessionRow) == 64 && wire::FixedLayout<SessionRow>);

/// One row for each user that has ever signed in, in memory and in order of first sign-in.
///
/// The store holds it as a queue of records, one for each log entry that changed rows. A record has
/// those rows, and the next pages of a cycle through the table. It is obsolete once every page has
/// been written after it. A change thus costs 100 sequential bytes, which are never rewritten.
class SessionTable {
 public:
  explicit SessionTable(KeyValueStore& store);

  const SessionRow* find_row(UserId user) const;
  /// Overlaps the cache misses of later calls to find_row.
  void prefetch_rows(std::span<const UserId> users) const;
  void put_row(const SessionRow& row);
  /// Returns the rows with the lowest user ids from `first` to `last`, in ascending order.
  std::vector<const SessionRow*> list_rows(UserId first, UserId last, std::size_t count_max) const;
  std::size_t size() const { return row_count_; }

  /// Writes the rows changed since the last call to the store.
  void persist_changes();

 private:
  static constexpr std::size_t rows_per_page = 256;
  /// Twice as many would write 84 bytes for each change, and store 5 times the table instead of 3.
  static constexpr std::size_t changes_per_page = 2 * rows_per_page;
  /// Each shard grows by itself, which bounds the pause of a rehash, and has a range of user ids.
  static constexpr int index_shard_bits = 12;
  static constexpr std::size_t index_shard_count = std::size_t{1} << index_shard_bits;

  static std::size_t get_shard_index(UserId user) {
    return to_underlying(user) >> (64 - index_shard_bits);
  }

  using Page = std::array<SessionRow, rows_per_page>;

  struct PageSlot {
    /// Null only while records are loaded.
    std::unique_ptr<Page> rows;
    /// The number of the record that last held the whole page, or else its first row.
    std::uint64_t first_needed_record = 0;
  };

  /// Each record starts with its value after that record.
  struct Progress {
    std::uint64_t first_stored_record = 0;
    std::uint32_t next_page = 0;
    /// Changes that have been written since the last page.
    std::uint32_t unmatched_change_count = 0;
  };

  /// Grows the table if needed.
  SessionRow& get_row(std::size_t row_index);
  void load_records();
  void load_record(ByteView value);
  void erase_obsolete_records();
  Bytes encode_record(std::span<const std::uint32_t> page_indexes);

  KeyValueStore& store_;
  std::vector<PageSlot> pages_;
  std::size_t row_count_ = 0;
  std::vector<absl::flat_hash_map<UserId, std::uint32_t>> index_{index_shard_count};
  std::vector<std::uint32_t> changed_rows_;
  Progress progress_;
  std::uint64_t next_record_ = 0;
};

}  // namespace cedarline::directory
