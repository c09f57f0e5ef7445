// Gives `restore` and `recover` their history. Each function throws InputError for a refusal.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "directory/replica/history_ledger.hpp"
#include "directory/replica/replica_config.hpp"

namespace cedarline::directory {

struct HistoryOptions {
  /// As in SigningOptions.
  std::filesystem::path signing_key_file;
  /// The output of `sign-history`, for a host that lacks the signing key.
  std::string signed_history;
  /// Unless it is 0, the history number. With neither of the above, that history is unsigned.
  std::uint32_t epoch_floor = 0;
};

struct StagedHistory {
  overlay::History history;
  std::uint32_t staged_replica_count = 0;
  /// The operator has abandoned the previous history, whatever the other replicas do.
  bool is_in_force = false;
  /// Of the staged replicas, as far as the ledger has them.
  std::set<std::filesystem::path> runtime_directories;
};

class HistorySigner {
 public:
  /// Refuses options that allow no history, so that a command fails before it changes anything.
  HistorySigner(const std::filesystem::path& config_file, const ReplicaConfig& config,
                const HistoryOptions& options);

  /// Returns the replica count of the newest signed history, or 0 if there is none or
  /// `known_version` is later.
  std::uint32_t get_signed_replica_count(std::uint32_t known_version) const;

  /// Returns a history above `previous_version` and above those that the replica's files hold.
  overlay::History draw_history(std::uint32_t previous_version, std::uint32_t replica_count) const;
  /// The same for one replica of a `restore`. `repeated_number` is that of an origin which the
  /// replica has never started from, or 0.
  StagedHistory stage_history(std::uint32_t previous_version, std::uint32_t replica_count,
                              std::uint32_t backup_id, std::uint32_t repeated_number) const;
  /// Notes in the ledger that `history` is in force.
  void record_history(const overlay::History& history) const;
  /// Needs the signing key. See history_grant.hpp.
  std::string format_grant(const overlay::History& history,
                           std::span<const std::string> nonces) const;

 private:
  overlay::History take_given_history(std::uint32_t previous_version,
                                      std::uint32_t replica_count) const;
  overlay::History sign_history(std::uint32_t number, std::uint32_t replica_count) const;

  const ReplicaConfig& config_;
  const std::filesystem::path key_path_;
  const std::uint32_t epoch_floor_;
  overlay::NetworkConfig network_;
  std::optional<crypto::SigningKeyPair> keys_;
  std::optional<overlay::History> given_history_;
  /// Of network.toml and of the runtime directory.
  std::uint32_t stored_version_ = 0;
};

/// Returns the text for HistoryOptions::signed_history. A `replica_count` of 0 stands for the last
/// signed one, or else the number of peer addresses. Only a call that records an epoch_floor in the
/// ledger may lack `nonces`.
std::string sign_next_history(const std::filesystem::path& config_file,
                              const HistoryOptions& options, std::uint32_t replica_count,
                              std::span<const std::string> nonces);

}  // namespace cedarline::directory
