#include "directory/recovery/trimming.hpp"

#include <algorithm>
#include <functional>
#include <set>

namespace cedarline::directory::recovery {
namespace {

/// For a replica that does not follow the log. Bounds etcd's index, and the replay after a return.
constexpr std::uint64_t retained_entry_count_max = 200'000;

bool is_within_retention(const ReplicaStatus& own, std::uint64_t retention_size) {
  // It is 0 until a new member has looked it up.
  const std::uint64_t trimmed_revision = own.member().trimmed_revision();
  return own.member().log_size() < retention_size &&
         (trimmed_revision == 0 ||
          own.store().position().revision() < trimmed_revision + retained_entry_count_max);
}

/// Returns the revision after which a download needs the log, unless it has been given up.
std::optional<std::uint64_t> find_download_revision(const StoreStatus& store,
                                                    const ReplicaStatus& own) {
  if (!store.is_downloading()) {
    return std::nullopt;
  }
  if (store.download_revision() == 0) {
    return is_within_retention(own, catch_up_log_size_max) ? std::optional<std::uint64_t>(0)
                                                           : std::nullopt;
  }
  const bool is_retained =
      store.download_revision() >= own.member().trimmed_revision() &&
      own.store().position().revision() < store.download_revision() + retained_entry_count_max;
  return is_retained ? std::optional(store.download_revision()) : std::nullopt;
}

/// Returns the highest revision that `count` of `revisions` have reached, or 0.
std::uint64_t find_reached_revision(std::vector<std::uint64_t> revisions, std::size_t count) {
  std::ranges::sort(revisions, std::greater());
  return revisions.size() < count ? 0 : revisions[count - 1];
}

}  // namespace

std::uint64_t choose_trim_revision(const ClusterView& view, std::uint32_t voter_count,
                                   std::uint64_t retention_size) {
  const MemberStatus& own = view.get_own_status().member();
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
  std::set<std::uint64_t> needed_revisions;
  std::vector<std::uint64_t> claims;
  std::vector<std::uint64_t> verified_claims;
  for (const auto& status : view.statuses) {
    const StoreStatus& store = status ? status->store() : StoreStatus::default_instance();
    if (can_follow_log(store, own)) {
      certified_revision = std::max(certified_revision, store.certified_revision());
      needed_revisions.insert(store.position().revision());
      claims.push_back(store.position().revision());
      if (store.is_verified()) {
        verified_claims.push_back(store.position().revision());
      }
    } else if (const auto revision = find_download_revision(store, view.get_own_status())) {
      needed_revisions.insert(*revision);
    } else if (is_within_retention(view.get_own_status(), retention_size)) {
      return 0;
    }
  }
  // There are fewer voters than a majority only after an operator's override.
  const Quorum quorum = view.get_service_quorum();
  const std::uint32_t claim_count_min = std::clamp(voter_count, 1U, quorum.get_size());
  std::uint64_t revision = find_reached_revision(verified_claims, claim_count_min);
  // A majority has a sound store, even if nobody knows yet which (models/trimming.pml).
  if (own.log_size() >= unverified_log_size_max && quorum.is_reached_by(voter_count)) {
    revision = find_reached_revision(claims, claim_count_min);
    if (!verified_claims.empty()) {
      revision = std::min(revision, std::ranges::max(verified_claims));
    }
  }
  // Trimming past the newest certificate gives each copy a vote (see may_vote).
  if (quorum.is_reached_by(voter_count) &&
      is_within_retention(view.get_own_status(), catch_up_log_size_max)) {
    revision = std::min(revision, certified_revision);
  }
  if (own.log_size() >= catch_up_log_size_max && !needed_revisions.empty()) {
    needed_revisions.erase(needed_revisions.begin());
  }
  return needed_revisions.empty() || own.log_size() >= unverified_log_size_max
             ? revision
             : std::min(revision, *needed_revisions.begin());
}

bool is_trimmed_past(const ClusterView& view, std::uint64_t revision) {
  // find_checkpoint_sources asks the same voter, so a source's new checkpoint is never outdated.
  const std::vector<std::uint32_t> voters = list_active_voters(view);
  return !voters.empty() && view.statuses[voters.front()]->member().trimmed_revision() > revision;
}

}  // namespace cedarline::directory::recovery
