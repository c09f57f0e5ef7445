// A backup lacks the epochs that were issued after it, and the overlay would take a session with a
// repeated or lower epoch for a replaced one. So every new epoch exceeds a stored floor.
#pragma once

#include "directory/core/storage.hpp"

namespace cedarline::directory {

std::uint32_t load_epoch_floor(KeyValueStore& store);

/// Applies a loss marker; the caller commits the store. `loss_time` counts seconds, so it exceeds
/// the epoch of each user who has averaged under one sign-in a second since the previous loss.
void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time);

/// Replies add an offset to the list version and the presence key version of an account, so that
/// none of a lost history repeats. Each of these is 0 or the floor after some loss.
struct VersionOffsets {
  /// Applies to the accounts whose own offset is lower.
  std::uint32_t minimum = 0;
  /// An account takes it with the next reply that gives its owner the presence key. Until then,
  /// a device that kept running publishes under the earlier key.
  std::uint32_t latest = 0;
};

VersionOffsets load_version_offsets(KeyValueStore& store);
/// Each sets one offset to the floor. The first is only for a loss marker of commit 6eebdbf.
void raise_minimum_version_offset(KeyValueStore& store);
void raise_version_offset(KeyValueStore& store);

}  // namespace cedarline::directory
