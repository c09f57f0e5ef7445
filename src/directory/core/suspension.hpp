// Stops the directory at one position of its log, so that a backup holds every acknowledged write.
//
// Invariant: an entry that follows a suspension changes no account or session, and answers no
// request, until a later entry cancels the suspension, or a loss marker raises the epoch floor.
// No replica needs to have heard of it in any other way than through the log.
#pragma once

#include "directory/core/log.pb.h"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

struct SuspensionState {
  /// Only a change with a higher one applies, so a late duplicate undoes nothing.
  std::uint32_t sequence = 0;
  bool is_suspended = false;
  /// Of the change that applied last.
  std::uint64_t request_id = 0;
};

/// A suspension that was stored under another `epoch_floor` has ended.
SuspensionState load_suspension(KeyValueStore& store, std::uint32_t epoch_floor);

/// Updates `state` and `store`.
void apply_suspension_change(const proto::SuspensionChange& change, std::uint32_t epoch_floor,
                             SuspensionState& state, KeyValueStore& store);

/// Returns the log command that replaces the state with the sequence `previous_sequence`.
proto::Command make_suspension_command(std::uint32_t previous_sequence, bool is_suspended,
                                       std::uint64_t request_id);

}  // namespace cedarline::directory
