#include "directory/replica/backup.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/result.hpp"
#include "directory/recovery/history.hpp"
#include "directory/replica/history_ledger.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/recovery_report.hpp"
#include "directory/replica/replica_queries.hpp"
#include "directory/store/rocks_store.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// A backup has the layout of a data_dir. Returns its revision.
std::uint64_t download_backup(const ReplicaConfig& config, std::uint32_t source_index,
                              const DataDirectory& backup, bool allows_unconfirmed) {
  backup.clean_up();
  const fs::path store_path = backup.reset_scratch_path("store");
  const recovery::Generation generation =
      connect_to_replica(config, source_index)
          .download_checkpoint(store_path,
                               {.bytes_per_second = config.get_transfer_bytes_per_second(),
                                .is_linearizable = true,
                                .allows_unconfirmed = allows_unconfirmed})
          .generation();
  const std::uint64_t revision = RocksStore(store_path).get_position().revision();
  install_origin(
      backup, store_path,
      {.network_id = load_network_id(config.key_directory),
       .generation_number = generation.number(),
       // For a backup that is started as a data_dir: it stays below the next signed number.
       .history_number = generation.history_number() + history_number_step / 2,
       .source_configuration = generation.configuration()});
  backup.clean_up();
  return revision;
}

std::uint64_t download_from_any_replica(const ReplicaConfig& config, const DataDirectory& backup,
                                        bool allows_unconfirmed) {
  std::vector<std::string> failures;
  for (std::uint32_t offset = 0; offset < config.peer_addresses.size(); ++offset) {
    const std::uint32_t index = (config.index + offset) % config.peer_addresses.size();
    const auto status = query_status(config, index);
    if (!status || !status->member().has_leader() || !status->store().is_caught_up() ||
        status->store().is_comparison_pending()) {
      continue;
    }
    try {
      const std::uint64_t revision = download_backup(config, index, backup, allows_unconfirmed);
      if (is_history_abandoned(*status)) {
        fmt::print(stderr,
                   "cedarline: warning: replica {} is fenced: this backup is of an abandoned "
                   "history, and lacks every change of the signed one\n",
                   index);
      }
      return revision;
    } catch (const std::runtime_error& error) {
      failures.push_back(fmt::format("from replica {}: {}", index, error.what()));
    }
  }
  if (!failures.empty()) {
    throw std::runtime_error(fmt::format("the backup failed {}", fmt::join(failures, "; ")));
  }
  throw InputError("no replica is serving, or none can be reached at peer_addresses");
}

/// Only what an interrupted backup leaves at `partial_path` may be deleted.
void check_partial_backup(const fs::path& partial_path) {
  if (!fs::exists(partial_path)) {
    return;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(partial_path)) {
    const fs::path name = entry.path().stem();
    if (name != "log" && name != "store" && name != "scratch" && name != "lock") {
      throw InputError(fmt::format("{} exists already, and {} is no part of a backup",
                                   partial_path.string(), entry.path().filename().string()));
    }
  }
}

}  // namespace

std::uint64_t create_backup(const fs::path& config_file, const fs::path& backup_directory,
                            bool allows_unconfirmed) {
  runtime::raise_open_file_limit();
  const ReplicaConfig config = load_replica_config(config_file);
  const fs::path target = (fs::absolute(backup_directory) / "").parent_path();
  const fs::path partial_path = target.string() + ".partial";
  const auto check_target = [&] {
    if (fs::exists(target)) {
      const auto generation = fs::is_directory(target)
                                  ? read_generation(DataDirectory(target).get_log_path())
                                  : std::nullopt;
      throw InputError(
          fmt::format("{} exists already{}: choose another --out", target.string(),
                      generation && generation->is_origin() ? ", and is a complete backup" : ""));
    }
  };
  check_target();
  check_partial_backup(partial_path);
  const runtime::DirectoryLock lock(partial_path);
  // The previous holder of the lock may have completed its backup.
  check_target();
  absl::Cleanup remove_partial_backup = [&] {
    std::error_code ignored;
    fs::remove_all(partial_path, ignored);
  };
  const std::uint64_t revision =
      download_from_any_replica(config, DataDirectory(partial_path), allows_unconfirmed);
  fs::rename(partial_path, target);
  std::move(remove_partial_backup).Cancel();
  fs::remove(target / "lock");
  runtime::sync_directory(target.parent_path());
  return revision;
}

}  // namespace cedarline::directory
