#pragma once

#include <map>

#include "directory/core/fence_runner.hpp"

namespace cedarline::directory {

/// Reads, one page a round, the choices of `invisible` that have reached only the members of one
/// roster. A choice counts once more members report it than may be faulty. The floor that the log
/// then adds makes them drop it (models/witnessed_choices.pml).
class ChoiceCollector {
 public:
  /// `report` is authentic.
  void handle_report(const proto::WitnessReport& report);
  /// Returns at most report_choices_max choices, and starts the next round if any are left.
  proto::WitnessedChoices finish_round(const UserRange& range);

  bool has_requests() const { return unasked_members_.any(); }
  /// Returns the first user of the page, if the member has yet to be asked in this round.
  std::optional<UserId> take_request(std::size_t member_index);

 private:
  MemberSet holding_members_;
  MemberSet unasked_members_;
  /// Only one page of each counts.
  MemberSet awaited_members_;
  UserId first_user_{};
  /// The members that have reported each user and version in this round.
  std::map<std::pair<std::uint64_t, std::uint64_t>, MemberSet> reporters_;
  /// The last user of each full page.
  std::vector<std::uint64_t> page_ends_;
};

}  // namespace cedarline::directory
