#include "directory/recovery/member_watchdog.hpp"

#include <algorithm>

namespace cedarline::directory::recovery {
namespace {

/// Whether `member` votes in the generation, or is about to as one of its founders.
bool may_vote(const MemberStatus& member, std::uint64_t generation_id) {
  switch (member.role()) {
    case ROLE_VOTER:
      return member.generation().id() == generation_id;
    case ROLE_LEARNER:
      return false;
    default:
      return member.plan_id() == generation_id;
  }
}

}  // namespace

std::optional<std::string_view> MemberWatchdog::find_stop_reason(
    TimePoint now, const ClusterView& view, const Override& operator_override) {
  const MemberStatus& own = view.get_own_status().member();
  const std::vector<std::uint32_t> active_voters = list_active_voters(view);
  if (!active_voters.empty()) {
    const Generation& active = view.statuses[active_voters.front()]->member().generation();
    if (active.id() != own.generation().id() && active.number() >= own.generation().number()) {
      return "a newer generation is running";
    }
  }

  bool are_all_present = true;
  bool is_any_forming = false;
  std::uint32_t voter_count = 0;
  std::uint32_t participant_count = 0;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (is_excluded(operator_override, index)) {
      continue;
    }
    ++participant_count;
    if (const auto& status = view.statuses[index]) {
      voter_count += may_vote(status->member(), own.generation().id()) ? 1 : 0;
      is_any_forming |= status->member().role() == ROLE_FORMING;
    } else {
      are_all_present = false;
    }
  }
  // A learner never campaigns, so it names its last leader even when no voter is left.
  const bool has_live_leader = own.has_leader() && !active_voters.empty();
  if (has_live_leader || is_any_forming || (!are_all_present && active_voters.empty())) {
    stall_deadline_ = no_deadline;
    return std::nullopt;
  }
  // The founders of a forced generation are its quorum, even if they are a minority. A
  // predecessor that is not yet removed enlarges the quorum.
  const std::uint32_t quorum_size =
      own.is_forced_founder() ? std::min(participant_count, view.get_majority_size())
                              : std::max(view.get_majority_size(), own.voter_count() / 2 + 1);
  if (active_voters.empty() && voter_count < quorum_size) {
    return "too few voters remain for a quorum";
  }
  stall_deadline_ = std::min(stall_deadline_, now + member_stall_timeout);
  if (now >= stall_deadline_) {
    return "no leader within member_stall_timeout";
  }
  return std::nullopt;
}

}  // namespace cedarline::directory::recovery
