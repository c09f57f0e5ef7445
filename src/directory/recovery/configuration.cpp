#include "directory/recovery/configuration.hpp"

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

Configuration find_newest_configuration(const ClusterView& view) {
  std::optional<Configuration> newest;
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
    const Configuration configuration =
        generation.has_configuration()
            ? generation.configuration()
            : make_full_configuration(generation.number(), view.get_replica_count());
    if (!newest || is_older(*newest, configuration)) {
      newest = configuration;
    }
  }
  return newest.value_or(make_full_configuration(0, view.get_replica_count()));
}

bool is_older(const Configuration& configuration, const Configuration& other) {
  return std::pair(configuration.generation_number(), configuration.revision()) <
         std::pair(other.generation_number(), other.revision());
}

}  // namespace cedarline::directory::recovery
