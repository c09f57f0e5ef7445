// A backup lacks the epochs that were issued after it, and the overlay would take a session with a
// repeated or lower epoch for a replaced one. So every new epoch exceeds a stored floor.
#pragma once

#include "directory/core/storage.hpp"

namespace cedarline::directory {

std::uint32_t load_epoch_floor(KeyValueStore& store);

/// Applies a loss marker; the caller commits the store. `loss_time` counts seconds, so it exceeds
/// the epoch of each user who has averaged under one sign-in a second since the previous loss.
void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time);

/// Returns what replies add to list versions and presence key versions: the floor, or 0 if a
/// release without the offset set that, since its clients hold the plain versions.
std::uint32_t load_version_offset(KeyValueStore& store);
/// Sets the offset to the floor.
void raise_version_offset(KeyValueStore& store);

}  // namespace cedarline::directory
