#include "directory/recovery/loss_bound.hpp"

#include <algorithm>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/source_selection.hpp"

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
         (offer.has_store() && !contains_entries(source.generation(), offer.store()));
}

}  // namespace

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
  if (const std::optional<Source> source = find_forced_source(view);
      source && std::ranges::any_of(view.statuses, [&](const auto& status) {
        return status && is_abandoned(status->member().offer(), source->offer);
      })) {
    return 0;
  }
  const auto lacks_log = [&](std::uint32_t index) {
    const ReplicaStatus* const status = view.find_status(index);
    return status == nullptr ||
           !(status->member().offer().has_log() || status->member().role() == ROLE_VOTER);
  };
  const auto lacking_count = static_cast<std::uint32_t>(
      std::ranges::count_if(list_indexes(configuration.participants()), lacks_log));
  return get_majority_size(configuration) -
         std::min(lacking_count, get_majority_size(configuration));
}

}  // namespace cedarline::directory::recovery
