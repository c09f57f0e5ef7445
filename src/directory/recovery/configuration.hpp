// Which replicas a formation needs. See docs/recovery.md.
#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// The configuration of replicas 0 to `replica_count` - 1.
Configuration make_full_configuration(std::uint64_t generation_number, std::uint32_t replica_count);

/// Returns the replica whose disk has the newest configuration in `view`. An origin has stored no
/// configuration, so it counts only if there is no other generation.
std::optional<std::uint32_t> find_newest_configuration_owner(const ClusterView& view);

/// Returns the generation of that replica, or null.
const Generation* find_newest_generation(const ClusterView& view);

/// Returns the newest configuration on the disks in `view`.
Configuration find_newest_configuration(const ClusterView& view);

/// Returns the participants of the newest configuration that a formation without an override
/// needs. Of an even count it may lack one that does not answer.
ReplicaSet find_needed_participants(const ClusterView& view);

/// Whether the own peer_addresses lists replicas that the directory does not have: the newest
/// configuration lacks them, and so do the lists of a majority, of which one holds it. For an
/// addition to have followed, that majority and the own disk would all have to be rolled back.
bool has_outdated_addresses(const ClusterView& view);

bool is_older(const Configuration& configuration, const Configuration& other);

}  // namespace cedarline::directory::recovery
