#include "witness/witness_state.hpp"

#include <algorithm>

namespace cedarline::witness {

Membership* WitnessState::find_membership(const RosterId& id) {
  const auto found = memberships_.find(id);
  return found == memberships_.end() ? nullptr : &found->second;
}

Membership* WitnessState::add_membership(const RosterId& id, const UserRange& range) {
  if (id <= last_forgotten_id_) {
    return nullptr;
  }
  if (id.history > table_.get_history()) {
    table_ = FloorTable(id.history);
  }
  Membership membership{.range = range};
  if (id.history == table_.get_history()) {
    membership.table_position = find_table_position(range);
  }
  memberships_.emplace(id, std::move(membership));
  forget_excess_memberships();
  return find_membership(id);
}

std::optional<std::uint64_t> WitnessState::find_table_position(const UserRange& range) const {
  std::optional<std::uint64_t> position;
  for (const auto& [id, membership] : memberships_) {
    if (is_active(id, membership) && membership.range.contains(range)) {
      position = std::max(position, membership.table_position);
    }
  }
  return position;
}

bool WitnessState::is_active(const RosterId& id, const Membership& membership) const {
  return membership.retirement_mark == 0 && id.history == table_.get_history();
}

bool WitnessState::is_loaded(const RosterId& id, const Membership& membership) const {
  return is_active(id, membership) && membership.table_position >= id.position;
}

bool WitnessState::has_active_membership() const {
  return std::ranges::any_of(
      memberships_, [this](const auto& entry) { return is_active(entry.first, entry.second); });
}

void WitnessState::retire_membership(Membership& membership, std::uint32_t retirement_mark) {
  membership.retirement_mark = retirement_mark;
  membership.download.reset();
  erase_uncovered_users();
}

bool WitnessState::add_silence(Duration duration) {
  std::vector<RosterId> abandoned_ids;
  for (auto& [id, membership] : memberships_) {
    membership.silence_duration += duration;
    if (is_active(id, membership) && membership.silence_duration > lease_wait) {
      abandoned_ids.push_back(id);
    }
  }
  for (const RosterId& id : abandoned_ids) {
    forget_membership(id);
  }
  return !abandoned_ids.empty();
}

// The witness never answers for the roster again, so it acknowledges nothing without its wait.
void WitnessState::forget_membership(RosterId id) {
  last_forgotten_id_ = std::max(last_forgotten_id_, std::optional(id));
  memberships_.erase(id);
  erase_uncovered_users();
}

void WitnessState::forget_excess_memberships() {
  for (const bool selects_active : {true, false}) {
    const auto matches = [&](const auto& entry) {
      return is_active(entry.first, entry.second) == selects_active;
    };
    while (std::cmp_greater(std::ranges::count_if(memberships_, matches),
                            selects_active ? active_memberships_max : ended_memberships_max)) {
      // Successors that the directory has abandoned never get a lease, and go first.
      const auto newest = std::prev(memberships_.end());
      const auto unleased = std::find_if(memberships_.begin(), newest, [&](const auto& entry) {
        return selects_active && matches(entry) && !entry.second.was_leased;
      });
      forget_membership(
          (unleased != newest ? unleased : std::ranges::find_if(memberships_, matches))->first);
    }
  }
}

void WitnessState::erase_uncovered_users() {
  std::vector<UserRange> ranges;
  for (const auto& [id, membership] : memberships_) {
    if (is_active(id, membership)) {
      ranges.push_back(membership.range);
    }
  }
  table_.erase_users([&](UserId user) {
    return std::ranges::none_of(ranges,
                                [&](const UserRange& range) { return range.contains(user); });
  });
}

void WitnessState::write_memberships(proto::StoredState& record) const {
  for (const auto& [id, membership] : memberships_) {
    proto::StoredMembership& stored = *record.add_memberships();
    stored.set_history(id.history);
    stored.set_position(id.position);
    stored.set_first_user(to_underlying(membership.range.first));
    stored.set_last_user(to_underlying(membership.range.last));
    if (membership.table_position) {
      stored.set_table_position(*membership.table_position);
    }
    stored.set_has_successor(membership.has_successor);
    stored.set_was_leased(membership.was_leased);
    stored.set_retirement_mark(membership.retirement_mark);
  }
  record.set_signature_marks(marks_.encode_marks());
  if (last_forgotten_id_) {
    record.set_forgotten_history(last_forgotten_id_->history);
    record.set_forgotten_position(last_forgotten_id_->position);
  }
}

bool WitnessState::merge_record(const proto::StoredState& record, bool is_snapshot) {
  memberships_.clear();
  for (const proto::StoredMembership& stored : record.memberships()) {
    memberships_[{stored.history(), stored.position()}] = {
        .range = {UserId{stored.first_user()}, UserId{stored.last_user()}},
        .table_position =
            stored.has_table_position() ? std::optional(stored.table_position()) : std::nullopt,
        .has_successor = stored.has_successor(),
        .was_leased = stored.was_leased(),
        .retirement_mark = stored.retirement_mark()};
  }
  if (record.has_forgotten_history()) {
    last_forgotten_id_ = {record.forgotten_history(), record.forgotten_position()};
  }
  return marks_.load_marks(record.signature_marks()) && table_.merge_record(record, is_snapshot);
}

}  // namespace cedarline::witness
