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

/// Whether a copy of the own store may report its digest at once. It may not if the store is
/// unconfirmed, or differs from another confirmed one, because either may have changed since.
bool is_copy_confirmed(const ClusterView& view);

/// Whether the committed replica count is 1, and no reachable store differs from another. Stores
/// that are added to a single replica are its copies, so they may be unable to confirm it.
bool is_undisputed_single_replica(const ClusterView& view);

inline bool needs_checkpoint(const ClusterView& view) {
  return !find_checkpoint_sources(view).indexes.empty();
}

}  // namespace cedarline::directory::recovery
