// Version 0.3 advanced the presence key for each list change of version 0.2 that it replayed.
// Stores that 0.2 had left at different revisions so differ in those keys, and in nothing else, and
// none serves. Each such replica appends its advanced keys to the log, and every store keeps the
// highest.
#pragma once

#include <stop_token>
#include <vector>

#include "directory/core/replicated_state.hpp"

namespace cedarline::migration {

/// Returns the log entries with the advanced keys of `store`, which `state` is built on. There are
/// none once a client of 0.3 or later has signed in, or if a stop is requested. Any thread may call
/// it.
std::vector<Bytes> build_presence_key_merges(directory::KeyValueStore& store,
                                             const directory::ReplicatedState& state,
                                             const std::stop_token& stop_token);

bool is_presence_key_merge(ByteView entry);

/// Returns whether `entry` has changed `store`. A ReplicatedState of it is then outdated.
bool apply_presence_key_merge(directory::KeyValueStore& store, ByteView entry);

}  // namespace cedarline::migration
