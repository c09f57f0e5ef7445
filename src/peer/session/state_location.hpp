#pragma once

#include "overlay/environment.hpp"

namespace cedarline::peer {

/// Names the machine and the path of the state directory, so it outlasts the loss of the files. It
/// differs for each user, and is 0 for a store without an identity.
inline std::uint64_t hash_state_location(const overlay::StateStore& store, UserId user) {
  const std::uint64_t location = store.get_identity().location;
  return location == 0 ? 0 : hash_integers(location, user) | 1;
}

}  // namespace cedarline::peer
