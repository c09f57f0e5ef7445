#pragma once

#include <absl/container/btree_map.h>

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/group.hpp"
#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

/// Returns the keys of `users`, an ordered map, that lie in `group`.
template <typename Map>
std::vector<UserId> list_users(const Map& users, Group group) {
  std::vector<UserId> matches;
  for (auto entry = users.lower_bound(UserId{group.get_first()});
       entry != users.end() && group.contains(get_position(entry->first)); ++entry) {
    matches.push_back(entry->first);
  }
  return matches;
}

/// Records in ring order.
struct RecordTable final : RecordSource {
  struct Entry {
    SharedRecord record;
    /// When the record last changed, or was last found to be live and hosted here.
    TimePoint use_time;
  };

  explicit RecordTable(RecordPool* record_pool) : pool(record_pool) {}

  const Record* find_record(UserId user) const override {
    const auto entry = entries.find(user);
    return entry == entries.end() ? nullptr : entry->second.record.get();
  }

  void store_record(TimePoint now, const Record& record) {
    entries[record.get_user()] = {share_record(pool, record), now};
  }

  RecordPool* pool;
  absl::btree_map<UserId, Entry> entries;
};

}  // namespace cedarline::presence
