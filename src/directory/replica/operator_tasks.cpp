#include "directory/replica/operator_tasks.hpp"

#include <fmt/format.h>

#include "base/random.hpp"
#include "base/result.hpp"
#include "directory/recovery/formation.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/replica_queries.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/loss_time.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

void check_override(const recovery::ClusterView& view, const recovery::Override& request) {
  for (const std::uint32_t index : request.excluded_replicas()) {
    if (index >= view.get_replica_count()) {
      throw InputError(fmt::format("--without {}: there are only {} replicas, numbered from 0",
                                   index, view.get_replica_count()));
    }
  }
  if (!recovery::list_active_voters(view).empty()) {
    throw InputError("the directory has a quorum, so it needs no recovery");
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
        return status && status->store().has_position();
      })) {
    throw InputError("no running replica has a store: restore a backup");
  }
}

void describe_risk(const recovery::ClusterView& view, std::ostream& output) {
  std::uint64_t safe_revision = 0;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const auto& status = view.statuses[index];
    if (status && status->store().has_position()) {
      const std::uint64_t revision = status->store().position().revision();
      safe_revision = std::max(safe_revision, revision);
      output << fmt::format("replica {}: has applied revision {}\n", index, revision);
    } else {
      output << fmt::format("replica {}: {}\n", index, status ? "has no store" : "excluded");
    }
  }
  output << fmt::format(
      "Changes acknowledged after revision {} may be lost. Each is on at least {} disks, so none "
      "is lost if fewer than {} replicas are excluded, empty, damaged or rolled back.\n"
      "Excluded replicas must be stopped, not merely unreachable. Delete their data_dir before "
      "they start again.\n",
      safe_revision, view.get_majority_size(), view.get_majority_size());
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

std::uint64_t restore_backup(const fs::path& config_file, const fs::path& backup_directory,
                             bool replaces_data) {
  runtime::raise_open_file_limit();
  const ReplicaConfig config = load_replica_config(config_file);
  const DataDirectory backup(backup_directory);
  const auto generation = read_generation(backup.get_log_path());
  if (!generation) {
    throw InputError(backup_directory.string() + " is not a complete backup");
  }
  const runtime::DirectoryLock lock(config.runtime_directory);
  const DataDirectory data_directory(config.data_directory);
  data_directory.clean_up();
  if (!replaces_data && data_directory.has_contents()) {
    throw InputError(
        config.data_directory.string() +
        " holds data: pass --replace, which moves log/ and store/ into a subdirectory");
  }
  const fs::path store_path = data_directory.reset_scratch_path("store");
  copy_store(backup.get_store_path(), store_path);
  std::optional<RocksStore> store(store_path);
  store->verify_contents();
  const std::uint64_t revision = store->get_position().revision();
  if (revision != generation->revision_base()) {
    throw InputError(fmt::format("{} is damaged: it holds revision {}, expected {}",
                                 backup_directory.string(), revision, generation->revision_base()));
  }
  // The new id, the same on every replica, keeps the abandoned history from continuing this store.
  store->set_generation(hash_integers(store->get_position().generation_id(), revision));
  store.reset();
  data_directory.archive_contents();
  install_origin(data_directory, store_path,
                 std::max<std::uint64_t>(generation->number(),
                                         read_loss_time() * recovery::forced_generation_step) +
                     recovery::forced_generation_step);
  return revision;
}

void force_recovery(const fs::path& config_file, std::vector<std::uint32_t> excluded_replicas,
                    bool is_confirmed, std::ostream& output) {
  const ReplicaConfig config = load_replica_config(config_file);
  std::ranges::sort(excluded_replicas);
  recovery::Override request;
  request.mutable_excluded_replicas()->Add(excluded_replicas.begin(), excluded_replicas.end());
  const recovery::ClusterView view = query_view(config);
  check_override(view, request);
  describe_risk(view, output);
  output.flush();
  if (!is_confirmed) {
    throw InputError("nothing was changed: pass --accept-data-loss to proceed");
  }
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (view.statuses[index]) {
      connect_to_replica(config, index).call_method(&ControlClient::Stub::SetOverride, request);
    }
  }
  wait_for_view(
      config, [](const auto& current) { return !recovery::list_active_voters(current).empty(); },
      "the replicas have no leader yet: see their logs");
  output << "The directory has a leader again.\n";
}

}  // namespace cedarline::directory
