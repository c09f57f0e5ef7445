#pragma once

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/user_table.hpp"

namespace cedarline::presence {

struct RecordEntry {
  SharedRecord record;
  bool is_verified : 1 = false;
  /// The holder treats the session as detached. Unlike the detached bit, this can be undone.
  bool is_hidden : 1 = false;
  /// The consecutive sweeps that found no reason to keep the record.
  std::uint8_t unused_count : 4 = 0;
  std::uint16_t sort_key : sort_key_bit_count = 0;

  /// Returns the version that subscribers are told.
  Version get_state() const { return is_hidden ? record->version.to_detached() : record->version; }
};
static_assert(sizeof(RecordEntry) == 8);

inline Version get_state(const RecordEntry* entry) {
  return entry != nullptr ? entry->get_state() : Version{};
}

/// At most one record for each user.
using RecordTable = UserTable<RecordEntry>;

class RecordSource {
 public:
  virtual ~RecordSource() = default;
  virtual const RecordTable& get_records() const = 0;
  /// Returns the entry that a subscriber of `user` is told of, or null.
  virtual const RecordEntry* find_entry(UserId user) const {
    return get_records().find_entry(user);
  }
  /// Returns false if the record of `user` may only be late, so its absence must not be reported.
  virtual bool is_absence_known(UserId user) const = 0;
};

}  // namespace cedarline::presence
