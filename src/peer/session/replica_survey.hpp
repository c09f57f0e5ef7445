// Chooses the replica to which a device sends its resumes.
#pragma once

#include "peer/session/directory_client.hpp"

namespace cedarline::peer {

/// Measures the round trip to every replica, and passes one of the nearest to `callback`. Does not
/// call it if no replica answers. `random` outlives `client`.
void survey_replicas(TimePoint now, DirectoryClient& client, Random& random,
                     std::function<void(const ReplicaChoice&)> callback);

}  // namespace cedarline::peer
