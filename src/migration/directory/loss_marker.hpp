#pragma once

#include "directory/core/epoch_floor.hpp"

namespace cedarline::migration {

/// Two earlier formats of a loss marker have no zero byte after the time, or one. A log entry
/// cannot be converted, because some stores have applied it already: the others must get the same
/// digest. Returns false, and changes nothing, for the present format.
inline bool apply_earlier_loss_marker(directory::KeyValueStore& store, ByteView marker) {
  const std::size_t zero_count = marker.size() - sizeof(std::uint32_t);
  if (zero_count == 1) {
    directory::raise_minimum_version_offset(store);
  }
  return zero_count <= 1;
}

}  // namespace cedarline::migration
