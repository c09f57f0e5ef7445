#include "directory/replica/network_signing.hpp"

#include <map>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "config/values.hpp"
#include "directory/recovery/quorum.hpp"
#include "directory/replica/history_keeper.hpp"
#include "directory/replica/history_ledger.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/replica_config.hpp"
#include "protocol/network/signed_history.hpp"
#include "protocol/network/signed_network.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "status/status_query.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

// Each step may be repeated.
void advance_rotation(RotationStep step, KeyFile& key_file) {
  switch (step) {
    case RotationStep::begin:
      if (key_file.previous_seed) {
        throw InputError("the previous rotation has not been finished");
      }
      // The key file of an abandoned rotation may have leaked since.
      key_file.next_seed = generate_key();
      break;
    case RotationStep::activate:
      if (const auto next_seed = std::exchange(key_file.next_seed, std::nullopt)) {
        key_file.previous_seed = std::exchange(key_file.seed, *next_seed);
      } else if (!key_file.previous_seed) {
        throw InputError("no rotation has begun");
      }
      break;
    case RotationStep::finish:
      if (key_file.next_seed) {
        throw InputError("the rotation has not been activated");
      }
      key_file.previous_seed.reset();
  }
}

void replace_replicas(const std::vector<std::string>& replicas, overlay::NetworkConfig& network) {
  if (replicas.size() > overlay::replicas_max) {
    throw InputError(fmt::format("--replica: expected at most {} replicas, found {}",
                                 overlay::replicas_max, replicas.size()));
  }
  network.replicas.clear();
  network.replica_hosts.clear();
  for (const auto& replica : config::parse_named_addresses("--replica", replicas)) {
    if (const Result<> added = config::add_replica(network, replica); !added) {
      throw InputError("--replica: " + added.error().message);
    }
  }
}

/// Only a replica of this network can make a report have a status.
std::vector<status::ReplicaReport> query_own_replicas(const overlay::NetworkConfig& network,
                                                      const ReplicaConfig& config) {
  return status::query_network_status(network, status::default_query_timeout,
                                      load_key_file(config.key_directory).root_secret)
      .replicas;
}

/// Release 0.1 did not need the addresses in a replica's network file, so they may be outdated.
void check_replicas_answer(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  for (const status::ReplicaReport& report : query_own_replicas(network, config)) {
    if (!report.status) {
      throw InputError(
          fmt::format("{} lists {}, where no replica answers for this network; give the present "
                      "address of every replica with "
                      "`sign-network --replica`",
                      config.network_file.string(),
                      config::format_named_address({report.address, report.host})));
    }
  }
}

bool has_answering_replica(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  return std::ranges::any_of(query_own_replicas(network, config),
                             [&](const auto& report) { return report.status.has_value(); });
}

/// Clients that lose every running replica cannot fetch a correction.
void check_address_change(const overlay::NetworkConfig& network, const ReplicaConfig& config) {
  const auto last_signed =
      network::verify_config(crypto::get_sodium_suite(), network, network.signed_form);
  const overlay::NetworkConfig previous =
      last_signed ? *last_signed : config::load_unresolved_network_file(config.network_file);
  if (config::format_replicas(network) != config::format_replicas(previous) &&
      !has_answering_replica(network, config) && has_answering_replica(previous, config)) {
    throw InputError(
        fmt::format("no replica answers for this network at {}, so clients would lose the "
                    "directory; until the replicas have "
                    "moved, also list their present addresses: {}",
                    config::format_replicas(network), config::format_replicas(previous)));
  }
}

/// Whether the replica is fenced only because release 0.2 has started a history after every one in
/// `ledger`, as the downgrade does.
bool awaits_signature(const ReplicaStatus& status, const HistoryLedger& ledger) {
  return status.recovery_advice && status.recovery_advice->is_fenced &&
         status.history_number > ledger.get_version();
}

/// Returns the newest history under which a majority serves or, if no replica serves, awaits a
/// signature. One that `restore` has only staged, or
/// a resize that has not committed, must stop no replica. Throws InputError if `ledger` lacks the
/// only such history: its machines may have been restored by mistake, so the operator must confirm
/// it.
overlay::History find_serving_history(const overlay::NetworkConfig& network,
                                      const ReplicaConfig& config, const HistoryLedger& ledger) {
  std::map<std::uint32_t, std::set<std::uint32_t>> replica_indexes_by_version;
  overlay::History newest;
  std::uint32_t unknown_number = 0;
  const std::vector<status::ReplicaReport> reports = query_own_replicas(network, config);
  const bool is_any_serving = std::ranges::any_of(
      reports, [](const auto& report) { return report.status && report.status->is_serving; });
  // Fenced replicas must also be a majority of the directory whose history they replace.
  const std::uint32_t replica_count_min = is_any_serving ? 0 : ledger.get_replica_count(0);
  for (const status::ReplicaReport& report : reports) {
    if (!report.status ||
        !(is_any_serving ? report.status->is_serving : awaits_signature(*report.status, ledger))) {
      continue;
    }
    const overlay::History history{report.status->history_number, report.status->resize_count,
                                   report.status->replica_count};
    auto& indexes = replica_indexes_by_version[history.get_version()];
    indexes.insert(report.status->replica_index);
    if (!recovery::Quorum::from_replica_count(std::max(history.replica_count, replica_count_min))
             .is_reached_by(indexes.size())) {
      continue;
    }
    if (!ledger.may_have_run(history)) {
      unknown_number = history.number;
    } else if (history.get_version() > newest.get_version()) {
      newest = history;
    }
  }
  if (newest.number == 0 && unknown_number != 0 && unknown_number <= history_number_max) {
    throw InputError(fmt::format(
        "the replicas serve history {0}, which history-ledger.toml lacks: copy the newest ledger "
        "beside the signing key, or if that history is the right one, record it with `cedarline "
        "sign-history --epoch-floor {0}`; then repeat this command",
        unknown_number));
  }
  return newest;
}

/// Puts the history that is in force into `network` and `ledger`.
void update_history(const ReplicaConfig& config, bool replaces_signing_key,
                    overlay::NetworkConfig& network, HistoryLedger& ledger) {
  overlay::History signed_history =
      network::verify_history(crypto::get_sodium_suite(), network.signing_key,
                              read_signed_history(config.runtime_directory))
          .value_or(overlay::History());
  if (network.history.get_version() > signed_history.get_version()) {
    signed_history = network.history;
  }
  if (signed_history.number != 0) {
    ledger.record_history(signed_history);
  }
  if (const overlay::History serving = find_serving_history(network, config, ledger);
      serving.number != 0) {
    ledger.record_history(serving);
    // The first history of a network has no predecessor to stop.
    if (serving.get_version() > std::max(network.history.get_version(), 1U)) {
      network.history = serving;
    }
  } else if (replaces_signing_key) {
    // Clients and replicas discard a history that only the previous key has signed.
    if (ledger.get_version() > std::max(signed_history.get_version(), 1U)) {
      throw InputError(fmt::format(
          "--replace-signing-key: no majority serves, so the new key cannot confirm and sign "
          "history {}: start the replicas first",
          ledger.get_version()));
    }
    network.history = signed_history;
  }
}

/// Returns the replica counts that `reports` state. If they state none, it returns every count up
/// to `address_count` that a resize can yield, because the operator's files may predate one.
std::set<std::uint32_t> list_possible_counts(const std::vector<status::ReplicaReport>& reports,
                                             std::size_t address_count) {
  constexpr std::size_t resized_count_min = 3;
  std::set<std::uint32_t> counts;
  for (const status::ReplicaReport& report : reports) {
    if (report.status) {
      counts.insert(report.status->replica_count);
      counts.insert(report.status->recovery_advice.value_or(RecoveryAdvice()).replica_count);
    }
  }
  counts.erase(0);
  if (counts.empty()) {
    for (std::size_t count = std::min(resized_count_min, address_count); count <= address_count;
         ++count) {
      counts.insert(count);
    }
  }
  return counts;
}

/// Counts the replicas that have loaded `serial`. A removed one still answers, but is no member.
std::size_t count_current_members(const std::vector<status::ReplicaReport>& reports,
                                  std::uint32_t replica_count, std::uint32_t serial) {
  std::set<std::uint32_t> indexes;
  for (const status::ReplicaReport& report : reports) {
    if (report.status && report.status->replica_index < replica_count &&
        report.status->network_serial >= serial) {
      indexes.insert(report.status->replica_index);
    }
  }
  return indexes.size();
}

}  // namespace

SigningResult sign_network(const SigningOptions& options) {
  const ReplicaConfig config = load_replica_config(options.config_file);
  const fs::path path = get_signing_key_path(options.config_file, options.signing_key_file);
  const runtime::Descriptor lock = lock_signing_key(path, /*waits=*/false);
  overlay::NetworkConfig network = options.replicas.empty()
                                       ? config::load_unresolved_network_file(config.network_file)
                                       : config::load_network_keys(config.network_file);
  KeyFile key_file = load_matching_key_file(config.key_directory, config.network_file, network);
  if (!options.replicas.empty()) {
    replace_replicas(options.replicas, network);
  } else if (config::lacks_signing_key(network)) {
    check_replicas_answer(network, config);
  }
  // Clients that adopted mistyped names would lose the directory. A rotation must not wait for DNS.
  if (!options.rotation_step) {
    if (const Result<> resolved = config::resolve_replicas(network); !resolved) {
      throw InputError("replicas: " + resolved.error().message);
    }
  }
  SigningKeyFile file =
      fs::exists(path) ? load_signing_key_file(path) : SigningKeyFile{generate_key()};
  const crypto::SigningKeyPair trusted_keys = find_trusted_keys(network, key_file, file, path);
  if (network.serial < file.serial) {
    throw InputError(
        fmt::format("{} has serial {}, but serial {} has been signed; use the replica that has the "
                    "newest files",
                    config.network_file.string(), network.serial, file.serial));
  }
  check_address_change(network, config);
  HistoryLedger ledger(path);
  if (!options.rotation_step) {
    update_history(config, options.replaces_signing_key, network, ledger);
  }
  if (options.rotation_step) {
    advance_rotation(*options.rotation_step, key_file);
  }
  // During a rotation, release 0.1 listed the keys in another order than a signed file needs.
  if (options.rotation_step || config::lacks_signing_key(network)) {
    set_public_keys(key_file, network);
  }
  if (options.replaces_signing_key) {
    file = {generate_key(), file.serial, trusted_keys.seed};
  }
  ++network.serial;
  network::sign_config(crypto::get_sodium_suite(), trusted_keys, derive_signing_keys(file.seed),
                       network);
  if (network.history.number != 0) {
    network::sign_history(crypto::get_sodium_suite(), derive_signing_keys(file.seed), network,
                          network.history);
  }

  // Each secret is durable before the network file names it.
  SigningResult result{network.serial, config::format_replicas(network), {config.network_file}};
  write_signing_key_file(path, file);
  if (options.rotation_step) {
    key_file.signed_network = network.signed_form;
    write_key_file(config.key_directory, key_file);
  }
  // An interrupted rotation step may have changed it without saying so.
  if (!key_file.signed_network.empty()) {
    result.changed_files.push_back(config.key_directory / key_file_name);
  }
  config::write_network_file(config.network_file, network);
  write_signing_key_file(path, {file.seed, network.serial});
  if (network.signing_key != trusted_keys.public_key) {
    result.new_signing_key_file = path;
  }
  return result;
}

std::uint32_t confirm_network(const fs::path& config_file, Duration timeout) {
  const ReplicaConfig config = load_replica_config(config_file);
  const overlay::NetworkConfig network = config::load_unresolved_network_file(config.network_file);
  for (const TimePoint deadline = runtime::read_boot_clock() + timeout;;
       std::this_thread::sleep_for(200ms)) {
    const std::vector<status::ReplicaReport> reports = query_own_replicas(network, config);
    const std::set<std::uint32_t> counts = list_possible_counts(
        reports, std::max(config.peer_addresses.size(), network.replicas.size()));
    const auto unconfirmed_count = std::ranges::find_if(counts, [&](std::uint32_t count) {
      return !recovery::Quorum::from_replica_count(count).is_reached_by(
          count_current_members(reports, count, network.serial));
    });
    if (unconfirmed_count == counts.end()) {
      return network.serial;
    }
    if (runtime::read_boot_clock() >= deadline) {
      throw std::runtime_error(fmt::format(
          "configuration {} is not in force: {} of {} replicas have loaded it, so the previous "
          "keys may still be accepted; copy the files, and send SIGHUP",
          network.serial, count_current_members(reports, *unconfirmed_count, network.serial),
          *unconfirmed_count));
    }
  }
}

}  // namespace cedarline::directory
