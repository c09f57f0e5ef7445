// A backup lacks the epochs that were issued after it, and the overlay would take a session with a
// repeated or lower epoch for a replaced one. So every new epoch exceeds a stored floor.
#pragma once

#include "directory/core/storage.hpp"

namespace cedarline::directory {

std::uint32_t load_epoch_floor(KeyValueStore& store);

/// Call once on each replica's store when it is restored from a backup, and commit the store.
void raise_epoch_floor(KeyValueStore& store);

}  // namespace cedarline::directory
