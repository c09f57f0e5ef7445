#pragma once

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/update_stream.hpp"
#include "supernode/index/user_table.hpp"

namespace cedarline::presence {

/// The signatures of a record that this supernode has verified.
enum class Verification : std::uint8_t { none, ticket, complete };

struct RecordEntry {
  Unaligned<UserId> user;
  SharedRecord record;
  Verification verification = Verification::none;
  /// The consecutive sweeps that found the record detached, lapsed or hosted elsewhere.
  std::uint8_t unused_count = 0;
};

/// At most one record for each user.
class RecordTable final : public RecordSource, public UserTable<RecordEntry> {
 public:
  const Record* find_record(UserId user) const override;
  /// Returns the version of each of `users`, and overlaps the cache misses.
  std::vector<Version> list_versions(std::span<const UserId> users) const;
  /// Returns the replaced entry, whose record is null if there was none.
  RecordEntry store_entry(RecordEntry entry);
};

}  // namespace cedarline::presence
