#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Returns whether no revoked session of `user` can ring or dial any more, on a permit of the
/// directory or of witnesses. The caller holds the lock for reading.
inline bool is_revocation_complete(TimePoint now, const ServiceContext& context, UserId user) {
  return context.rosters.request_fence(now, user).is_finished &&
         context.state.get_permits().get_expiry(user) <= now;
}

}  // namespace cedarline::directory
