#include "supernode/index/record_table.hpp"

#include "base/prefetch.hpp"

namespace cedarline::presence {

const Record* RecordTable::find_record(UserId user) const {
  const auto entry = entries_.find(user);
  return entry == entries_.end() ? nullptr : entry->second.record.get();
}

std::vector<UserId> RecordTable::list_stored(Group group) const {
  return {users_.lower_bound(UserId{group.get_first()}),
          users_.upper_bound(UserId{group.get_last()})};
}

void RecordTable::prefetch_records(std::span<const UserId> users) const {
  for (const UserId user : users) {
    entries_.prefetch(user);
  }
  for (const UserId user : users) {
    if (const Record* record = find_record(user)) {
      prefetch_object(&record->version);
      prefetch_object(&record->body.leases);
    }
  }
}

void RecordTable::store_record(TimePoint now, const Record& record) {
  if (entries_.insert_or_assign(record.get_user(), Entry{share_record(pool_, record), now})
          .second) {
    users_.insert(record.get_user());
  }
}

void RecordTable::erase_record(UserId user) {
  entries_.erase(user);
  users_.erase(user);
}

}  // namespace cedarline::presence
