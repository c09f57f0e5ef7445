#include "witness/permit_log.hpp"

#include <algorithm>

namespace cedarline::witness {

void PermitLog::add_signature(TimePoint now, UserId user, UserId party) {
  const Entry* known = find_entry(user);
  Entry entry = known != nullptr ? *known : Entry();
  entry.signature_time = now;
  if (const auto position = std::ranges::find(entry.parties, party);
      position != entry.parties.end()) {
    entry.parties.erase(position);
  } else if (entry.parties.size() == directory::fence_parties_max) {
    entry.parties.pop_back();
  }
  entry.parties.insert(entry.parties.begin(), party);
  if (current_.size() == generation_size) {
    previous_ = std::exchange(current_, {});
  }
  current_[user] = std::move(entry);
}

void PermitLog::handle_floor_raised(UserId user) {
  if (Entry* entry = find_entry(user)) {
    entry->fenced_signature_time = entry->signature_time;
  }
}

PermitLog::Entry* PermitLog::find_entry(UserId user) {
  for (auto* generation : {&current_, &previous_}) {
    if (const auto found = generation->find(user); found != generation->end()) {
      return &found->second;
    }
  }
  return nullptr;
}

}  // namespace cedarline::witness
