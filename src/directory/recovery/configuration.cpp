#include "directory/recovery/configuration.hpp"

#include <tuple>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {

Configuration make_full_configuration(std::uint64_t generation_number,
                                      std::uint32_t replica_count) {
  Configuration configuration;
  configuration.set_generation_number(generation_number);
  configuration.set_replica_count(replica_count);
  configuration.set_participants(make_replica_range(replica_count).to_ulong());
  configuration.set_initial_voters(configuration.participants());
  return configuration;
}

const Generation* find_newest_generation(const ClusterView& view) {
  const auto rank_generation = [](const Generation& generation) {
    const Configuration& configuration = generation.configuration();
    return std::tuple(
        !generation.is_origin(), get_history_number(generation),
        generation.has_configuration() ? configuration.generation_number() : generation.number(),
        configuration.revision());
  };
  const Generation* newest = nullptr;
  for (const auto& status : view.statuses) {
    if (!status) {
      continue;
    }
    const MemberStatus& member = status->member();
    if (member.has_offer() ? !member.offer().has_generation() : !member.has_generation()) {
      continue;
    }
    const Generation& generation =
        member.has_offer() ? member.offer().generation() : member.generation();
    if (newest == nullptr || rank_generation(*newest) < rank_generation(generation)) {
      newest = &generation;
    }
  }
  return newest;
}

Configuration find_newest_configuration(const ClusterView& view) {
  const Generation* const newest = find_newest_generation(view);
  if (newest != nullptr && newest->has_configuration()) {
    return newest->configuration();
  }
  return make_full_configuration(newest != nullptr ? newest->number() : 0,
                                 view.get_replica_count());
}

bool is_older(const Configuration& configuration, const Configuration& other) {
  return std::pair(configuration.generation_number(), configuration.revision()) <
         std::pair(other.generation_number(), other.revision());
}

}  // namespace cedarline::directory::recovery
