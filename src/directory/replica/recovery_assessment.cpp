#include "directory/replica/recovery_assessment.hpp"

#include <algorithm>

#include "directory/recovery/formation.hpp"

namespace cedarline::directory::recovery {
namespace {

/// Returns the offer that `recover` would continue. Its offer_index is a replica index.
std::optional<Source> find_forced_source(const ClusterView& view) {
  Offers offers;
  for (const auto& status : view.statuses) {
    offers.push_back(status ? &status->member().offer() : &Offer::default_instance());
  }
  return select_source(offers, /*is_forced=*/true);
}

/// Whether `recover` would drop the offered log, or continue one that lacks the disk's entries.
bool is_abandoned(const Offer& offer, const Offer& source) {
  return has_higher_log(offer, source) ||
         judge_entries(offer.store(), source.generation()) != DataVerdict::contained;
}

}  // namespace

std::optional<ReplicaSet> find_blocked_formation(const ClusterView& view) {
  if (!list_active_voters(view).empty()) {
    return std::nullopt;
  }
  if (const ReplicaSet missing = find_missing_replicas(view, view.get_reachable_replicas());
      missing.any()) {
    return missing;
  }
  // Overrides that differ expire.
  const ReplicaSet with_override =
      view.select_members([](auto& member) { return member.offer().has_operator_override(); });
  const bool has_all_offers =
      ReplicaSet(find_newest_configuration(view).participants())[view.own_index] &&
      find_missing_replicas(view, view.select_members(&MemberStatus::has_offer)).none();
  const auto plan = plan_formation(view);
  return !plan && has_all_offers && with_override.none()
             ? std::optional(plan.error().awaited_replicas)
             : std::nullopt;
}

std::optional<std::string> find_forced_conflict(const ClusterView& view) {
  if (auto conflict = find_contested_history(view)) {
    return conflict;
  }
  const std::optional<Source> source = find_forced_source(view);
  const auto index = source ? find_unrelated_replica(view, source->offer_index) : std::nullopt;
  return index ? std::optional(describe_conflict(*index, source->offer_index)) : std::nullopt;
}

// A write is on a majority of the committed count, and only participants vote. The number of peer
// addresses says nothing: it is larger during an addition, and on a replica that was removed.
std::uint32_t count_guaranteed_copies(const ClusterView& view) {
  const Configuration configuration = find_newest_configuration(view);
  if (configuration.needs_all_participants()) {
    return 0;
  }
  if (const std::optional<Source> source = find_forced_source(view);
      source && std::ranges::any_of(view.statuses, [&](const auto& status) {
        return status && is_abandoned(status->member().offer(), source->offer);
      })) {
    return 0;
  }
  const ReplicaSet with_log = view.select_members([](const MemberStatus& member) {
    return member.offer().has_log() || member.role() == ROLE_VOTER;
  });
  const std::size_t copy_count = Quorum::from_configuration(configuration).get_size();
  return copy_count -
         std::min(copy_count, (ReplicaSet(configuration.participants()) & ~with_log).count());
}

std::uint32_t find_previous_replica_count(const ClusterView& view) {
  const Generation* const newest = find_newest_generation(view);
  if (newest != nullptr && newest->has_configuration()) {
    return newest->configuration().replica_count();
  }
  return view.get_used_address_count() == 2 ? 1 : view.get_used_address_count();
}

std::uint32_t count_started_replicas(std::uint32_t address_count,
                                     std::uint32_t used_address_count) {
  return used_address_count > 2 && used_address_count < address_count ? used_address_count
                                                                      : address_count;
}

std::uint32_t count_started_replicas(const ClusterView& view) {
  std::uint32_t replica_count = 0;
  for (const std::uint32_t index : list_indexes(view.get_reachable_replicas())) {
    const std::uint32_t count = count_started_replicas(view.get_replica_count(),
                                                       view.statuses[index]->used_address_count());
    replica_count = std::max(replica_count, index < count ? count : view.get_replica_count());
  }
  return replica_count;
}

}  // namespace cedarline::directory::recovery
