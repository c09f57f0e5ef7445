#pragma once

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/update_stream.hpp"
#include "supernode/index/user_table.hpp"

namespace cedarline::presence {

/// The signatures of a record that this supernode has verified.
enum class Verification : std::uint8_t { none, ticket, complete };

inline constexpr int unused_count_bit_count = 3;

struct RecordEntry {
  SharedRecord record;
  Verification verification : 2;
  /// The consecutive sweeps that found the record detached, lapsed or hosted elsewhere.
  std::uint8_t unused_count : unused_count_bit_count = 0;
  std::uint16_t sort_key : sort_key_bit_count = 0;
};
static_assert(sizeof(RecordEntry) == 8);

/// At most one record for each user.
class RecordTable final : public RecordSource, public UserTable<RecordEntry> {
 public:
  const Record* find_record(UserId user) const override;
  /// Returns the version of each of `users`, and overlaps the cache misses.
  std::vector<Version> list_versions(std::span<const UserId> users) const;
};

}  // namespace cedarline::presence
