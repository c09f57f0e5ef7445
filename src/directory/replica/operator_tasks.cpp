#include "directory/replica/operator_tasks.hpp"

#include <netinet/in.h>

#include <future>

#include <fmt/format.h>

#include "base/random.hpp"
#include "base/result.hpp"
#include "directory/core/epoch_floor.hpp"
#include "directory/core/roster_table.hpp"
#include "directory/recovery/configuration.hpp"
#include "directory/recovery/history.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/replica/history_keeper.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "directory/replica/replica_queries.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/replica_state.hpp"
#include "migration/directory/generation_file.hpp"
#include "migration/directory/store_files.hpp"
#include "protocol/directory/recovery_advice.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

std::uint32_t find_highest_history_version(const recovery::ClusterView& view) {
  std::uint32_t highest = 0;
  for (const auto& status : view.statuses) {
    if (status && !status->member().offer().is_withheld()) {
      highest =
          std::max({highest, recovery::get_log_history(status->member().generation()).get_version(),
                    status->store().position().history_number()});
    }
  }
  return highest;
}

bool is_serving(const recovery::ClusterView& view) {
  return std::ranges::any_of(recovery::list_active_voters(view), [&](std::uint32_t index) {
    return recovery::is_up_to_date(view.statuses[index]->store()) &&
           !view.statuses[index]->is_fenced();
  });
}

/// A forced plan contains the number of peer addresses, so the replicas would accept no common one.
void check_address_counts(const recovery::ClusterView& view) {
  const auto indexes = recovery::list_indexes(view.get_reachable_replicas());
  if (indexes.empty()) {
    return;
  }
  const auto count_addresses = [&](std::uint32_t index) {
    return view.statuses[index]->peer_addresses_size();
  };
  const auto [shortest_index, longest_index] = std::ranges::minmax(indexes, {}, count_addresses);
  if (count_addresses(shortest_index) != count_addresses(longest_index)) {
    throw InputError(fmt::format(
        "peer_addresses has {} entries on replica {}, but {} on replica {}, as after an "
        "interrupted `add-replicas` or `remove-replicas`: copy the longer list into each "
        "replica.toml, restart those replicas, and run `cedarline status` again",
        count_addresses(longest_index), longest_index, count_addresses(shortest_index),
        shortest_index));
  }
}

void check_override(const recovery::ClusterView& view, const recovery::Override& request) {
  if (const auto voters = recovery::list_active_voters(view); !voters.empty()) {
    throw InputError(recovery::has_store_for_log(view, view.statuses[voters.front()]->member())
                         ? "the directory has a quorum, so it needs no recovery"
                         : "the directory has a quorum, but no store can follow its log: repeat "
                           "the command in a minute, when the replicas have given up that quorum");
  }
  check_address_counts(view);
  for (const std::uint32_t index : request.excluded_replicas()) {
    if (index >= view.get_replica_count()) {
      throw InputError(fmt::format("--without {}: there are only {} replicas, numbered from 0",
                                   index, view.get_replica_count()));
    }
  }
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const bool is_excluded = recovery::is_excluded(request, index);
    if (is_excluded && view.statuses[index]) {
      throw InputError(fmt::format("--without {0}: replica {0} is running", index));
    }
    if (!is_excluded && !view.statuses[index]) {
      throw InputError(
          fmt::format("replica {0} does not answer: start it, or pass --without {0}", index));
    }
  }
  if (std::ranges::none_of(view.statuses, [](const auto& status) {
        return status && status->store().has_position() && !status->member().offer().is_withheld();
      })) {
    throw InputError("no running replica has a store: restore a backup");
  }
  if (const auto conflict = recovery::find_forced_conflict(view)) {
    throw InputError(*conflict);
  }
}

void describe_risk(const recovery::ClusterView& view, std::uint32_t next_replica_count,
                   std::ostream& output) {
  std::uint64_t safe_revision = 0;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const auto& status = view.statuses[index];
    if (status && status->member().offer().is_withheld()) {
      output << fmt::format("replica {}: {}\n", index, status->member().activity());
    } else if (status && status->store().has_position()) {
      const std::uint64_t revision = status->store().position().revision();
      safe_revision = std::max(safe_revision, revision);
      output << fmt::format("replica {}: has applied revision {}\n", index, revision);
    } else {
      output << fmt::format("replica {}: {}\n", index, status ? "has no store" : "excluded");
    }
  }
  output << fmt::format("Changes acknowledged after revision {} may be lost. ", safe_revision);
  if (const std::uint32_t copy_count = recovery::count_guaranteed_copies(view); copy_count > 0) {
    output << fmt::format(
        "Each is on at least {0} of the running replicas, so none is lost unless {0} of them had a "
        "disk damaged or rolled back.\n",
        copy_count);
  } else {
    output << "The running replicas may have none of them.\n";
  }
  if (safe_revision < recovery::imported_revision) {
    output
        << "They have no imported accounts either: an import into another replica will be lost.\n";
  }
  output
      << "Excluded replicas must be stopped, not merely unreachable. Delete their data_dir before "
         "they start again.\n";
  if (const std::uint32_t replica_count = recovery::find_previous_replica_count(view);
      replica_count < next_replica_count) {
    output << describe_count_change(replica_count) << '\n';
  }
}

/// Returns nothing unless `data_directory` has a readable log of this network.
std::optional<recovery::Generation> read_own_generation(const DataDirectory& data_directory,
                                                        std::uint64_t network_id) {
  auto generation = migration::open_generation(data_directory.get_log_path());
  return generation && !recovery::is_foreign(generation->network_id(), network_id) ? generation
                                                                                   : std::nullopt;
}

/// Refuses a replica.toml of one address if the ledger, the backup, or a data_dir with a later
/// configuration shows a larger directory.
void check_single_replica(const recovery::Generation& backup,
                          const std::optional<recovery::Generation>& own, std::uint64_t network_id,
                          const HistorySigner& signer) {
  recovery::Configuration configuration;
  if (!recovery::is_foreign(backup.network_id(), network_id)) {
    configuration = backup.source_configuration();
  }
  if (own && recovery::is_older(configuration, own->configuration())) {
    configuration = own->configuration();
  }
  if (const std::uint32_t replica_count =
          std::max(configuration.replica_count(), signer.get_signed_replica_count(0));
      replica_count > 1) {
    throw InputError(fmt::format(
        "the directory had {} replicas, but peer_addresses lists 1: copy the list from another "
        "replica, or if the others were removed or are stopped for good, pass --single-replica",
        replica_count));
  }
}

bool are_replicas_on_one_host(const ReplicaConfig& config) {
  return std::ranges::all_of(config.peer_addresses, [](const config::NamedAddress& address) {
    return address.ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  });
}

/// A replica on this host that was restored earlier would otherwise take its restore for a mistaken
/// one. If it runs, it reads the file within a second.
void inform_staged_replicas(const StagedHistory& staged, const fs::path& own_runtime_directory) {
  for (const fs::path& directory : staged.runtime_directories) {
    try {
      if (directory != own_runtime_directory && fs::exists(directory / "lock")) {
        write_signed_history(directory, staged.history.signed_form);
      }
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "cedarline: warning: {}\n", error.what());
    }
  }
}

void describe_restore(std::uint64_t revision, const StagedHistory& staged, std::ostream& output) {
  output << fmt::format("Restored revision {}.\n", revision);
  const overlay::History& history = staged.history;
  if (history.signed_form.empty()) {
    output << fmt::format(
        "History {} is unsigned, so no client stops a replica with the earlier data.\n",
        history.number);
  } else if (staged.is_in_force) {
    output << fmt::format("History {} is in force once this replica starts.\n", history.number);
  } else {
    output << fmt::format(
        "History {} is staged on {} of {} replicas. Restore the others before you start any.\n",
        history.number, staged.staged_replica_count, history.replica_count);
  }
}

/// The copies get the modes of a data_dir, although the backup may be write-protected.
void copy_store(const fs::path& source, const fs::path& target) {
  runtime::create_private_directory(target);
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const fs::path path = target / entry.path().filename();
    fs::copy_file(entry.path(), path);
    fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  }
}

}  // namespace

void restore_backup(const fs::path& config_file, const fs::path& backup_directory,
                    const RestoreOptions& options, std::ostream& output) {
  runtime::raise_open_file_limit();
  const ReplicaConfig config = load_replica_config(config_file);
  const DataDirectory backup(backup_directory);
  const auto generation = migration::open_generation(backup.get_log_path());
  if (!generation) {
    throw InputError(backup_directory.string() + " is not a complete backup");
  }
  const std::uint64_t network_id = load_network_id(config.key_directory);
  if (recovery::is_foreign(generation->network_id(), network_id) && !options.allows_other_network) {
    throw InputError(backup_directory.string() +
                     " is a backup of another network; if this network replaces that one, whose "
                     "keys are lost, pass --allow-other-network");
  }
  const runtime::DirectoryLock lock(config.runtime_directory);
  const DataDirectory data_directory(config.data_directory);
  data_directory.clean_up();
  if (!options.replaces_data && data_directory.has_contents()) {
    throw InputError(
        config.data_directory.string() +
        " holds data: pass --replace, which moves log/ and store/ into a subdirectory");
  }
  const HistorySigner signer(config_file, config, options.history);
  const auto own_generation = read_own_generation(data_directory, network_id);
  if (config.peer_addresses.size() == 1 && !options.is_single_replica_confirmed) {
    check_single_replica(*generation, own_generation, network_id, signer);
  }
  const fs::path store_path = data_directory.reset_scratch_path("store");
  copy_store(backup.get_store_path(), store_path);
  std::unique_ptr<RocksStore> store = migration::open_store(store_path);
  store->verify_contents();
  const std::uint64_t revision = store->get_position().revision();
  if (revision != generation->revision_base()) {
    throw InputError(fmt::format("{} is damaged: it holds revision {}, expected {}",
                                 backup_directory.string(), revision, generation->revision_base()));
  }
  recovery::StorePosition position = recovery::make_restored_position(store->get_position());
  position.set_network_id(network_id);
  const std::uint32_t own_version =
      own_generation ? recovery::get_log_history(*own_generation).get_version() : 0;
  const std::uint32_t replica_count = recovery::count_started_replicas(
      config.peer_addresses.size(), read_used_address_count(config.runtime_directory));
  const StagedHistory staged = signer.stage_history(
      std::max({load_epoch_floor(*store), own_version,
                position.history_number() + generation->source_configuration().resize_count()}),
      replica_count, static_cast<std::uint32_t>(hash_integers(position.generation_id(), revision)),
      own_generation && own_generation->is_origin() ? own_version : 0);
  const std::uint32_t epoch_floor = staged.history.number;
  const bool has_had_rosters = RosterTable(*store, epoch_floor).get_last_roster_position() != 0 ||
                               read_roster_record(config.runtime_directory, network_id);
  record_witness_leases(config.runtime_directory, network_id, epoch_floor, options.witness_leases);
  store->set_generation(position);
  store.reset();
  data_directory.archive_contents();
  // Configurations are ordered by their generation numbers, also across histories.
  const std::uint64_t generation_number =
      std::max(generation->number(), epoch_floor * recovery::forced_generation_step) +
      recovery::forced_generation_step;
  install_origin(
      data_directory, store_path,
      {.network_id = network_id,
       .generation_number = generation_number,
       .history_number = epoch_floor,
       .signed_history = staged.history.signed_form,
       .is_single_replica_confirmed = options.is_single_replica_confirmed,
       .may_miss_completion = !staged.is_in_force && (staged.history.signed_form.empty() ||
                                                      !are_replicas_on_one_host(config)),
       .replica_count = replica_count < config.peer_addresses.size() ? replica_count : 0});
  if (staged.is_in_force) {
    signer.record_history(staged.history);
    write_signed_history(config.runtime_directory, staged.history.signed_form);
    inform_staged_replicas(staged, config.runtime_directory);
  }
  describe_restore(revision, staged, output);
  describe_history_wait(has_had_rosters, options.witness_leases, output);
}

void force_recovery(const fs::path& config_file, RecoveryOptions options, std::ostream& output) {
  const ReplicaConfig config = resolve_peer_addresses(load_replica_config(config_file));
  std::ranges::sort(options.excluded_replicas);
  recovery::Override request;
  request.mutable_excluded_replicas()->Add(options.excluded_replicas.begin(),
                                           options.excluded_replicas.end());
  const recovery::ClusterView view = query_view(config);
  check_override(view, request);
  const std::uint32_t replica_count = recovery::count_started_replicas(view);
  describe_risk(view, replica_count, output);
  const std::uint64_t network_id = load_network_id(config.key_directory);
  describe_history_wait(read_roster_record(config.runtime_directory, network_id).has_value(),
                        options.witness_leases, output);
  output.flush();
  if (!options.is_confirmed) {
    throw InputError("nothing was changed: pass --accept-data-loss to proceed");
  }
  const HistorySigner signer(config_file, config, options.history);
  const std::uint32_t previous_version = find_highest_history_version(view);
  if (const std::uint32_t signed_count = signer.get_signed_replica_count(previous_version + 1);
      signed_count > view.get_replica_count()) {
    throw InputError(fmt::format(
        "the directory has {} replicas, but peer_addresses lists {}: copy the list from another "
        "replica, and restart",
        signed_count, view.get_replica_count()));
  }
  const overlay::History history = signer.draw_history(previous_version, replica_count);
  record_witness_leases(config.runtime_directory, network_id, history.number,
                        options.witness_leases);
  request.set_history_number(history.number);
  request.set_signed_history(std::string(as_string_view(history.signed_form)));
  request.set_replica_count(replica_count);
  // Concurrently, because an override expires while another included replica lacks it.
  std::vector<std::future<void>> calls;
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    calls.push_back(std::async(std::launch::async, [&config, &request, index] {
      connect_to_replica(config, index)
          .call_method(&ControlClient::Stub::SetOverride, request, first_call_timeout);
    }));
  }
  for (std::future<void>& call : calls) {
    call.get();
  }
  wait_for_view(config, is_serving, "no replica serves yet: see their states and logs");
  signer.record_history(history);
  output << "The directory has a leader again.\n";
}

}  // namespace cedarline::directory
