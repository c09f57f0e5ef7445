#include "directory/recovery/loss_bound.hpp"

#include <algorithm>

#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::recovery {

// A write is on a majority of the committed count, and only participants vote. The number of peer
// addresses says nothing: it is larger during an addition, and on a replica that was removed.
std::uint32_t count_guaranteed_copies(const ClusterView& view) {
  const Configuration configuration = find_newest_configuration(view);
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
