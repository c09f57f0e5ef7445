#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

struct CheckpointSources {
  /// Their stores are verified. Empty while the own store has to be kept.
  std::vector<std::uint32_t> indexes;
  /// The own store holds entries that an operator's `recover` or `restore` has abandoned.
  bool is_store_abandoned = false;
};

/// Returns where to download a store, if the own one cannot follow the running log, or is not the
/// one from which the next generation starts.
CheckpointSources find_checkpoint_sources(const ClusterView& view);

/// The replica count that a new digest request names.
std::uint32_t count_certifying_replicas(const ClusterView& view);

/// Whether enough reachable stores are caught up, and no copies, to certify a digest.
bool has_voting_majority(const ClusterView& view);

/// Whether the own store, which is intact as far as is known, has to be kept when a checkpoint of
/// replica `source_index` replaces it: it may be the only sound one.
bool may_be_last_sound_store(const ClusterView& view, std::uint32_t source_index);

inline bool needs_checkpoint(const ClusterView& view) {
  return !find_checkpoint_sources(view).indexes.empty();
}

}  // namespace cedarline::directory::recovery
