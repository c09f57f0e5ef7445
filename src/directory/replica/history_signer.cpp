#include "directory/replica/history_signer.hpp"

#include <fmt/format.h>

#include "base/result.hpp"
#include "config/network_file.hpp"
#include "directory/recovery/quorum.hpp"
#include "directory/replica/history_grant.hpp"
#include "directory/replica/history_keeper.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/signing_key.hpp"
#include "protocol/network/signed_history.hpp"
#include "status/status_query.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr Duration status_timeout = 300ms;

bool has_serving_replica(const ReplicaConfig& config) {
  return status::query_network_status(config::load_unresolved_network_file(config.network_file),
                                      status_timeout,
                                      load_key_file(config.key_directory).root_secret)
             .serving_replica_count > 0;
}

}  // namespace

HistorySigner::HistorySigner(const fs::path& config_file, const ReplicaConfig& config,
                             const HistoryOptions& options)
    : config_(config),
      key_path_(get_signing_key_path(config_file, options.signing_key_file)),
      epoch_floor_(options.epoch_floor),
      network_(config::load_network_keys(config.network_file)) {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  const KeyFile key_file = load_key_file(config.key_directory);
  const auto stored = network::verify_history(suite, network_.signing_key,
                                              read_signed_history(config.runtime_directory));
  stored_version_ = std::max(network_.history.get_version(), stored ? stored->get_version() : 0);
  if (!options.signed_history.empty()) {
    given_history_ = verify_history_grant(network_.signing_key, options.signed_history,
                                          config.runtime_directory);
    if (!given_history_) {
      throw InputError(fmt::format(
          "--history: expected the output of `cedarline sign-history` for the signing_key of {}",
          config.network_file.string()));
    }
  } else if (fs::exists(key_path_)) {
    keys_ = find_trusted_keys(network_, key_file, load_signing_key_file(key_path_), key_path_);
  } else if (config::lacks_signing_key(network_) || !options.signing_key_file.empty()) {
    keys_ = find_trusted_keys(network_, key_file, {generate_key()}, key_path_);
  } else if (epoch_floor_ == 0) {
    throw InputError(fmt::format(
        "{} does not exist, and a new history needs the signing key: pass --signing-key, or run "
        "`cedarline request-history` here and `cedarline sign-history` where that key is, and pass "
        "its output as --history",
        key_path_.string()));
  } else if (stored_version_ != 0) {
    throw InputError(
        "the network has a signed history, so no replica would serve an unsigned one: pass "
        "--signing-key or --history");
  }
}

std::uint32_t HistorySigner::get_signed_replica_count(std::uint32_t known_version) const {
  if (given_history_) {
    return given_history_->replica_count;
  }
  return keys_ ? HistoryLedger(key_path_).get_replica_count(known_version) : 0;
}

overlay::History HistorySigner::draw_history(std::uint32_t previous_version,
                                             std::uint32_t replica_count) const {
  previous_version = std::max(previous_version, stored_version_);
  if (!keys_) {
    return take_given_history(previous_version, replica_count);
  }
  const runtime::Descriptor lock = lock_signing_key(key_path_, /*waits=*/true);
  return sign_history(HistoryLedger(key_path_).draw_number(previous_version, epoch_floor_),
                      replica_count);
}

StagedHistory HistorySigner::stage_history(std::uint32_t previous_version,
                                           std::uint32_t replica_count, std::uint32_t backup_id,
                                           std::uint32_t repeated_number) const {
  previous_version = std::max(previous_version, stored_version_);
  if (!keys_) {
    const bool is_repeated = given_history_ && given_history_->number == repeated_number &&
                             previous_version == repeated_number;
    return {take_given_history(is_repeated ? 0 : previous_version, replica_count), 1,
            given_history_.has_value()};
  }
  const runtime::Descriptor lock = lock_signing_key(key_path_, /*waits=*/true);
  HistoryLedger ledger(key_path_);
  const std::uint32_t number = ledger.stage_restore(previous_version, epoch_floor_, backup_id,
                                                    config_.index, config_.runtime_directory);
  const std::uint32_t staged_count = ledger.count_staged_replicas();
  // A replica that was restored by mistake, and has rejoined since, is still in the ledger.
  return {sign_history(number, replica_count), staged_count,
          recovery::Quorum::from_replica_count(replica_count).is_reached_by(staged_count) &&
              (replica_count == 1 || !has_serving_replica(config_)),
          ledger.get_staged_runtime_directories()};
}

void HistorySigner::record_history(const overlay::History& history) const {
  if (keys_) {
    const runtime::Descriptor lock = lock_signing_key(key_path_, /*waits=*/true);
    HistoryLedger(key_path_).record_history(history);
  }
}

std::string HistorySigner::format_grant(const overlay::History& history,
                                        std::span<const std::string> nonces) const {
  return format_history_grant(keys_.value(), network_, history, nonces);
}

overlay::History HistorySigner::take_given_history(std::uint32_t previous_version,
                                                   std::uint32_t replica_count) const {
  overlay::History history = given_history_.value_or(
      overlay::History{.number = epoch_floor_, .replica_count = replica_count});
  check_history_number(history.number, previous_version);
  if (history.replica_count != replica_count) {
    throw InputError(fmt::format(
        "--history is for {} replicas, but this replica's files give {}: copy peer_addresses from "
        "another replica, or run `cedarline sign-history --replica-count {}`",
        history.replica_count, replica_count, replica_count));
  }
  return history;
}

overlay::History HistorySigner::sign_history(std::uint32_t number,
                                             std::uint32_t replica_count) const {
  overlay::History history{.number = number, .replica_count = replica_count};
  network::sign_history(crypto::get_sodium_suite(), keys_.value(), network_, history);
  return history;
}

std::string sign_next_history(const fs::path& config_file, const HistoryOptions& options,
                              std::uint32_t replica_count, std::span<const std::string> nonces) {
  if (nonces.empty() && options.epoch_floor == 0) {
    throw InputError(
        "--nonce is required: run `cedarline request-history` on each host that will use the "
        "history, and pass every output");
  }
  check_history_nonces(nonces);
  const ReplicaConfig config = load_replica_config(config_file);
  const HistorySigner signer(
      config_file, config,
      {.signing_key_file = get_signing_key_path(config_file, options.signing_key_file),
       .epoch_floor = options.epoch_floor});
  if (replica_count == 0) {
    replica_count = signer.get_signed_replica_count(0);
  }
  const overlay::History history =
      signer.draw_history(0, replica_count != 0 ? replica_count : config.peer_addresses.size());
  signer.record_history(history);
  return signer.format_grant(history, nonces);
}

}  // namespace cedarline::directory
