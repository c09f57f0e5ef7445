#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

const Record* RecordTable::find_record(UserId user) const {
  const RecordEntry* entry = find_entry(user);
  return entry == nullptr ? nullptr : entry->record.get();
}

std::vector<Version> RecordTable::list_versions(std::span<const UserId> users) const {
  std::vector<const Record*> records(users.size());
  std::ranges::transform(users, records.begin(), [this](UserId user) {
    const Record* record = find_record(user);
    __builtin_prefetch(record);
    return record;
  });
  std::vector<Version> versions(users.size());
  std::ranges::transform(records, versions.begin(), get_version);
  return versions;
}

RecordEntry RecordTable::store_entry(RecordEntry entry) {
  if (RecordEntry* held = find_entry(entry.user)) {
    return std::exchange(*held, std::move(entry));
  }
  insert_entry(std::move(entry));
  return {};
}

}  // namespace cedarline::presence
