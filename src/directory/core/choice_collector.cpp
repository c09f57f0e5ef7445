#include "directory/core/choice_collector.hpp"

#include "protocol/directory/directive.hpp"

namespace cedarline::directory {

void ChoiceCollector::handle_report(const proto::WitnessReport& report) {
  const std::size_t index = report.member_index();
  holding_members_[index] = report.has_unstored_choices();
  const auto& page = report.unstored_choices();
  if (page.empty() || std::cmp_greater(page.size(), report_choices_max) ||
      !awaited_members_[index]) {
    return;
  }
  awaited_members_.reset(index);
  for (const proto::UnstoredChoice& choice : page) {
    reporters_[{choice.user(), choice.invisibility_version()}].set(index);
  }
  if (std::cmp_equal(page.size(), report_choices_max)) {
    page_ends_.push_back(page.rbegin()->user());
  }
}

proto::WitnessedChoices ChoiceCollector::finish_round(const UserRange& range) {
  // Faulty members cannot hold the next page back.
  std::ranges::sort(page_ends_);
  std::uint64_t last_user = page_ends_.size() > witness::faulty_members_max
                                ? page_ends_[witness::faulty_members_max]
                                : UINT64_MAX;
  proto::WitnessedChoices result;
  for (const auto& [key, members] : reporters_) {
    if (members.count() <= witness::faulty_members_max || !range.contains(UserId{key.first})) {
      continue;
    }
    proto::WitnessedChoices::Choice& choice = *result.add_choices();
    choice.set_user(key.first);
    choice.set_invisibility_version(key.second);
    if (std::cmp_equal(result.choices_size(), report_choices_max)) {
      last_user = std::min(last_user, key.first);
      break;
    }
  }
  first_user_ =
      UserId{last_user} < range.last ? std::max(UserId{last_user + 1}, range.first) : range.first;
  reporters_.clear();
  page_ends_.clear();
  awaited_members_ = unasked_members_ =
      holding_members_.count() > witness::faulty_members_max ? holding_members_ : MemberSet();
  // Each answer renews its member's bit, so one that has left is not asked for good.
  holding_members_ &= ~unasked_members_;
  return result;
}

std::optional<UserId> ChoiceCollector::take_request(std::size_t member_index) {
  if (!unasked_members_[member_index]) {
    return std::nullopt;
  }
  unasked_members_.reset(member_index);
  return first_user_;
}

}  // namespace cedarline::directory
