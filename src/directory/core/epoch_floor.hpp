// A backup lacks the epochs that were issued after it, and the overlay would take a session with a
// repeated or lower epoch for a replaced one. So every new epoch exceeds a stored floor.
#pragma once

#include "base/loss_cut.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

std::uint32_t load_epoch_floor(KeyValueStore& store);

/// Applies a loss marker; the caller commits the store. `loss_time` is the history number.
void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time);

/// Replies add an offset to the list version and the presence key version of an account, so that
/// none of a lost history repeats. Each of these is 0 or the floor after some loss.
struct VersionOffsets {
  /// Applies to the accounts whose own offset is lower.
  std::uint32_t minimum = 0;
  /// An account takes it with the next reply that gives its owner the presence key. Until then,
  /// a device that kept running publishes under the earlier key.
  std::uint32_t latest = 0;
  /// Of the loss that set `latest`.
  LossCut cut;
};

VersionOffsets load_version_offsets(KeyValueStore& store);
/// Precedes raise_version_offset. `marker_revision` is that of the loss marker.
void record_loss_cut(KeyValueStore& store, Revision marker_revision);
/// Each sets one offset to the floor. The first is only for a loss marker of commit 6eebdbf.
void raise_minimum_version_offset(KeyValueStore& store);
void raise_version_offset(KeyValueStore& store);

}  // namespace cedarline::directory
