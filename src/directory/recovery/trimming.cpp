#include "directory/recovery/trimming.hpp"

#include <algorithm>
#include <functional>
#include <limits>

namespace cedarline::directory::recovery {
namespace {

/// etcd finds a revision by a linear search from the newest, so a catch-up takes quadratic time
/// (journal/bugs/suspected-membership-bugs.md).
constexpr std::uint64_t retained_entry_count_max = 200'000;

bool is_within_retention(const ReplicaStatus& own, std::uint64_t retention_size) {
  // It is 0 until a new member has looked it up.
  const std::uint64_t trimmed_revision = own.member().trimmed_revision();
  return own.member().log_size() < retention_size &&
         (trimmed_revision == 0 ||
          own.store().position().revision() < trimmed_revision + retained_entry_count_max);
}

}  // namespace

std::uint64_t choose_trim_revision(const ClusterView& view, std::uint32_t voter_count,
                                   std::uint64_t retention_size) {
  const MemberStatus& own = view.get_own_status().member();
  const bool waits_for_catch_up = own.log_size() < catch_up_log_size_max;
  // The store of an absent replica can confirm or contradict the others only by following the log.
  if (std::ranges::any_of(view.statuses, [&](const auto& status) {
        return status &&
               (status->store().lacks_confirmation() ||
                status->store().differing_replicas() != 0) &&
               can_follow_log(status->store(), own);
      })) {
    retention_size = catch_up_log_size_max;
  }
  std::uint64_t certified_revision = 0;
  std::uint64_t needed_revision = std::numeric_limits<std::uint64_t>::max();
  std::vector<std::uint64_t> claims;
  for (const auto& status : view.statuses) {
    const StoreStatus& store = status ? status->store() : StoreStatus::default_instance();
    if (can_follow_log(store, own)) {
      certified_revision = std::max(certified_revision, store.certified_revision());
      if (store.is_verified()) {
        claims.push_back(store.position().revision());
      }
      if (waits_for_catch_up) {
        needed_revision = std::min(needed_revision, store.position().revision());
      }
    } else if (store.is_downloading()
                   ? waits_for_catch_up
                   : is_within_retention(view.get_own_status(), retention_size)) {
      return 0;
    }
  }
  // There are fewer voters than a majority only after an operator's override.
  const Quorum quorum = view.get_service_quorum();
  const std::uint32_t claim_count_min = std::clamp(voter_count, 1U, quorum.get_size());
  if (claims.size() < claim_count_min) {
    return 0;
  }
  // Trimming past the newest certificate gives each copy a vote (see may_vote).
  if (quorum.is_reached_by(voter_count) &&
      is_within_retention(view.get_own_status(), catch_up_log_size_max)) {
    needed_revision = std::min(needed_revision, certified_revision);
  }
  std::ranges::sort(claims, std::greater());
  return std::min(needed_revision, claims[claim_count_min - 1]);
}

}  // namespace cedarline::directory::recovery
