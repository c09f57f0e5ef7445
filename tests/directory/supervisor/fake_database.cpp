#include "directory/supervisor/fake_database.hpp"

#include <algorithm>
#include <utility>

namespace cedarline::directory::simulation {

using recovery::Member;

bool FakeDatabase::apply_entry(const RaftEntry& entry) {
  using enum RaftEntry::Type;
  const auto member = std::ranges::find(members, entry.member_id, &Member::id);
  switch (entry.type) {
    case empty:
      break;
    case publish:
      published_ids.insert(entry.member_id);
      break;
    case put:
      values.push_back(entry.value);
      break;
    case configure:
      if (configuration_record.revision == entry.revision) {
        values.push_back(0);
        configuration_record = {get_revision(), *entry.configuration};
      }
      break;
    case compact:
      if (entry.revision > get_revision() || entry.revision <= trimmed_revision + 1) {
        return false;
      }
      trimmed_revision = entry.revision - 1;
      break;
    case add:
    case add_voter:
      if ((entry.type == add && std::ranges::any_of(members, &Member::is_learner)) ||
          std::ranges::count(members, entry.address, &Member::address) > 0) {
        return false;
      }
      members.push_back({entry.member_id, entry.address, entry.type == add});
      break;
    case promote:
      return member != members.end() && std::exchange(member->is_learner, false);
    case remove:
      if (member == members.end()) {
        return false;
      }
      members.erase(member);
      removed_ids.insert(entry.member_id);
      break;
  }
  return true;
}

bool FakeDatabase::is_voter(std::uint64_t member_id) const {
  const auto member = std::ranges::find(members, member_id, &Member::id);
  return member != members.end() && !member->is_learner;
}

bool FakeDatabase::has_quorum(const std::function<bool(const Member&)>& predicate) const {
  int margin = 0;
  for (const Member& member : members) {
    if (!member.is_learner) {
      margin += predicate(member) ? 1 : -1;
    }
  }
  return margin > 0;
}

}  // namespace cedarline::directory::simulation
