// The record, beside the signing key, of the history numbers that the operator has drawn. It orders
// a history after one of which no disk is left, which no replica can do.
#pragma once

#include <algorithm>
#include <bit>
#include <filesystem>
#include <set>

#include "directory/core/epoch_floor.hpp"
#include "overlay/config.hpp"

namespace cedarline::directory {

/// Leaves half of the epochs unused. It allows 448 runs of `restore` and `recover`.
inline constexpr std::uint32_t history_number_max = INT32_MAX;

/// Throws InputError unless `number` is above `previous_version`.
void check_history_number(std::uint32_t number, std::uint32_t previous_version);

/// The caller holds lock_signing_key. Each change is durable when its function returns.
class HistoryLedger {
 public:
  /// A missing file is an empty ledger. Throws InputError for a damaged one.
  explicit HistoryLedger(const std::filesystem::path& signing_key_file);

  /// Returns a number above `previous_version` and every number drawn so far: `requested_number`,
  /// unless that is 0.
  std::uint32_t draw_number(std::uint32_t previous_version, std::uint32_t requested_number);
  /// The same, but the replicas that are restored from one backup, once each, share a number.
  std::uint32_t stage_restore(std::uint32_t previous_version, std::uint32_t requested_number,
                              std::uint32_t backup_id, std::uint32_t replica_index,
                              const std::filesystem::path& runtime_directory);
  /// Of the last number.
  std::uint32_t count_staged_replicas() const { return std::popcount(staged_replicas_); }
  /// Of those replicas, on the hosts where their commands ran.
  const std::set<std::filesystem::path>& get_staged_runtime_directories() const {
    return staged_runtime_directories_;
  }

  /// Records that `history` is in force, unless a later one is.
  void record_history(const overlay::History& history);
  /// Of the history that was last recorded, or 0.
  std::uint32_t get_version() const { return version_; }
  /// The replica count that was last recorded, or 0 if there is none or `known_version` is later.
  std::uint32_t get_replica_count(std::uint32_t known_version) const {
    return version_ >= known_version ? replica_count_ : 0;
  }
  /// False if nobody has drawn its number.
  bool may_have_run(const overlay::History& history) const {
    return history.number <= std::max({last_number_, version_, first_history_number - 1});
  }

 private:
  std::uint32_t choose_number(std::uint32_t previous_version, std::uint32_t requested_number) const;
  void write_file() const;

  const std::filesystem::path path_;
  std::uint32_t last_number_ = 0;
  std::uint32_t version_ = 0;
  std::uint32_t replica_count_ = 0;
  std::uint32_t staged_backup_id_ = 0;
  /// Bit I is for replica I.
  std::uint32_t staged_replicas_ = 0;
  std::set<std::filesystem::path> staged_runtime_directories_;
};

}  // namespace cedarline::directory
