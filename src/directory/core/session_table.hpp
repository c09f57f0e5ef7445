#pragma once

#include <array>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "directory/core/location_hint.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

/// Everything that a resume reads and writes, in one cache line.
struct alignas(64) SessionRow {
  UserId user{};
  /// Identifies the device that may resume; 0 after a sign-out.
  std::uint64_t owner_id = 0;
  /// Identifies the current session; 0 after a sign-out.
  std::uint64_t session_id = 0;
  std::uint32_t epoch = 0;
  /// Advances with each password sign-in and password change.
  std::uint32_t generation = 0;
  std::uint32_t resume_counter = 0;
  /// Of the session's last applied write.
  std::uint32_t write_sequence = 0;
  /// A copy of Account::list_version.
  std::uint32_t list_version : 31 = 0;
  /// Whether Account::blocked has entries. If not, a ring permit reads nothing from the store.
  std::uint32_t has_blocked_users : 1 = 0;
  LocationHint hint{};
  /// The low byte of the sequence of the last hint update.
  std::uint8_t hint_sequence = 0;
  /// The low byte of the previous session's write_sequence.
  std::uint8_t previous_write_sequence = 0;

  bool operator==(const SessionRow&) const = default;
};
static_assert(sizeof(SessionRow) == 64 && wire::FixedLayout<SessionRow>);

/// One row for each user that has ever signed in, in memory and in order of first sign-in.
///
/// The store holds it as pages of consecutive rows, plus one delta for each log entry that changed
/// rows. Pages are rewritten in a cycle, one for each page's worth of deltas, and a complete cycle
/// makes the deltas before its start obsolete. A change thus costs 128 sequential bytes.
class SessionTable {
 public:
  explicit SessionTable(KeyValueStore& store);

  const SessionRow* find_row(UserId user) const;
  /// Overlaps the cache misses of later calls to find_row.
  void prefetch_rows(std::span<const UserId> users) const;
  void put_row(const SessionRow& row);
  std::size_t size() const { return row_count_; }

  /// Writes the rows changed since the last call to the store.
  void persist_changes();

 private:
  static constexpr std::size_t rows_per_page = 256;
  /// Each shard grows by itself, which bounds the pause of a rehash.
  static constexpr std::size_t index_shard_count = 1024;

  using Page = std::array<SessionRow, rows_per_page>;

  /// The progress of page rewriting. Each delta starts with its value after that delta.
  struct Cycle {
    std::uint64_t first_stored_delta = 0;
    std::uint64_t first_needed_delta = 0;
    std::uint64_t first_delta_of_cycle = 0;
    std::uint64_t next_delta = 0;
    std::uint32_t next_page = 0;
    /// Rows written to deltas and not yet matched by rewritten pages.
    std::uint32_t unmatched_row_count = 0;
  };

  /// Grows the table if needed.
  SessionRow& get_row(std::size_t row_index);
  void load_rows();
  void rewrite_next_page();

  KeyValueStore& store_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::size_t row_count_ = 0;
  std::vector<absl::flat_hash_map<UserId, std::uint32_t>> index_{index_shard_count};
  std::vector<std::uint32_t> changed_rows_;
  Cycle cycle_;
};

}  // namespace cedarline::directory
