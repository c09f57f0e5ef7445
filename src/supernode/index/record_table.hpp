#pragma once

#include <memory>

#include <absl/container/btree_map.h>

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
    std::unique_ptr<Record> record;
    /// When the record last changed, or was last found to be live and hosted here.
    TimePoint use_time;
  };

  const Record* find_record(UserId user) const override {
    const auto entry = entries.find(user);
    return entry == entries.end() ? nullptr : entry->second.record.get();
  }

  void store_record(TimePoint now, const Record& record) {
    Entry& entry = entries[record.get_user()];
    entry.record = std::make_unique<Record>(record);
    entry.use_time = now;
  }

  absl::btree_map<UserId, Entry> entries;
};

}  // namespace cedarline::presence
