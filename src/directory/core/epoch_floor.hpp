// A backup lacks the epochs that were issued after it, and the overlay would take a session with a
// repeated or lower epoch for a replaced one. So every new epoch exceeds a stored floor.
#pragma once

#include <algorithm>

#include "base/loss_cut.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

/// An epoch is a history number plus a count of one user's logins and revocations, of which
/// a history allows this many.
inline constexpr std::uint32_t history_number_step = 1U << 22;
/// Release 0.2 took the seconds since 2025 as the number, and reaches this in 2033.
inline constexpr std::uint32_t first_history_number = 1U << 28;

/// Returns the highest login epoch that is below those of every later history.
constexpr std::uint64_t get_login_epoch_max(std::uint32_t epoch_floor) {
  return std::max<std::uint64_t>(std::uint64_t{epoch_floor} + history_number_step,
                                 first_history_number);
}

std::uint32_t load_epoch_floor(KeyValueStore& store);

/// Applies a loss marker; the caller commits the store. `loss_time` is the history number.
void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time);

/// The lost part of a log may have used or revoked any token from before it. Both fields are 0
/// unless a loss marker has had a time, which those before version 0.4 lack.
struct HistoryStart {
  std::int64_t unix_time = 0;
  std::uint32_t epoch_floor = 0;
};

HistoryStart load_history_start(KeyValueStore& store);
void record_history_start(KeyValueStore& store, std::int64_t unix_time);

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
