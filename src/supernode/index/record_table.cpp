#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

const Record* RecordTable::find_record(UserId user) const {
  const RecordEntry* entry = find_entry(user);
  return entry == nullptr ? nullptr : entry->record.get();
}

std::vector<Version> RecordTable::list_versions(std::span<const UserId> users) const {
  prefetch_entries(users);
  std::vector<Version> versions(users.size());
  std::ranges::transform(users, versions.begin(),
                         [this](UserId user) { return get_version(find_record(user)); });
  return versions;
}

}  // namespace cedarline::presence
