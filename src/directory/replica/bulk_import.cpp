#include "directory/replica/bulk_import.hpp"

#include <future>
#include <list>

#include <fmt/format.h>

#include "base/random.hpp"
#include "base/result.hpp"
#include "directory/recovery/cluster_view.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/replica_config.hpp"
#include "directory/store/store_builder.hpp"
#include "migration/directory/store_files.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// For the values in the runs of all threads.
constexpr std::size_t sort_buffer_size = std::size_t{2} << 30;

void check_unused(const ReplicaConfig& config) {
  const DataDirectory data_directory(config.data_directory);
  data_directory.clean_up();
  const auto generation = read_generation(data_directory.get_log_path());
  const std::string refusal =
      config.data_directory.string() +
      ": accounts can be imported only once, after `init` and before the first start";
  if (!generation || !generation->is_origin()) {
    throw InputError(refusal);
  }
  if (migration::open_store(data_directory.get_store_path())->get_position().revision() != 0) {
    // The origin of `restore` has a higher number.
    throw InputError(generation->number() > 0
                         ? refusal
                         : refusal +
                               "; it holds a complete import, even if that was interrupted: start "
                               "the replicas, and the others download it");
  }
}

class RunGenerator {
 public:
  RunGenerator(StoreBuilder& builder, std::uint64_t account_count,
               const AccountGenerator& generate_account)
      : builder_(builder), generate_account_(generate_account), users_(account_count) {}

  void generate_runs(std::uint32_t thread_count) {
    std::vector<std::future<void>> workers(thread_count);
    for (auto& worker : workers) {
      worker = std::async(std::launch::async,
                          [=, this] { run_worker(sort_buffer_size / thread_count); });
    }
    for (auto& worker : workers) {
      worker.get();
    }
    std::ranges::sort(users_);
    if (const auto first = std::ranges::adjacent_find(users_, {}, &IndexedUser::first);
        first != users_.end()) {
      throw InputError(fmt::format("accounts {} and {} have the same user id (\"{}\")",
                                   first->second + 1, std::next(first)->second + 1,
                                   generate_account_(first->second).name));
    }
  }

 private:
  using IndexedUser = std::pair<UserId, std::uint64_t>;

  void run_worker(std::size_t run_size_max) try {
    StoreBuilder::Run run;
    std::size_t run_size = 0;
    for (std::uint64_t index = next_index_++; index < users_.size(); index = next_index_++) {
      KeyValuePair pair = encode_imported_account(generate_account_(index));
      users_[index] = {*parse_account_key(pair.key), index};
      run_size += pair.value.capacity();
      run.emplace_back(std::move(pair.key), std::move(pair.value));
      if (run_size >= run_size_max) {
        builder_.add_run(std::exchange(run, {}));
        run_size = 0;
      }
    }
    builder_.add_run(std::move(run));
  } catch (...) {
    next_index_ = users_.size();  // Stops the other workers.
    throw;
  }

  StoreBuilder& builder_;
  const AccountGenerator& generate_account_;
  std::vector<IndexedUser> users_;
  std::atomic<std::uint64_t> next_index_ = 0;
};

}  // namespace

void import_accounts(std::span<const fs::path> config_files, std::uint64_t account_count,
                     const AccountGenerator& generate_account) {
  if (account_count > imported_accounts_max) {
    throw InputError(fmt::format("cannot import {} accounts: the limit is {}", account_count,
                                 imported_accounts_max));
  }
  std::list<runtime::DirectoryLock> locks;
  std::vector<DataDirectory> data_directories;
  std::vector<fs::path> store_paths;
  const std::uint64_t network_id =
      load_network_id(load_replica_config(config_files.front()).key_directory);
  for (const fs::path& config_file : config_files) {
    const ReplicaConfig config = load_replica_config(config_file);
    if (load_network_id(config.key_directory) != network_id) {
      throw InputError(fmt::format("{} and {} belong to different networks",
                                   config_files.front().string(), config_file.string()));
    }
    locks.emplace_back(config.runtime_directory);
    check_unused(config);
    store_paths.push_back(
        data_directories.emplace_back(config.data_directory).reset_scratch_path("store"));
  }

  runtime::raise_open_file_limit();
  const std::uint32_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  StoreBuilder builder(store_paths.at(0), thread_count);
  RunGenerator(builder, account_count, generate_account).generate_runs(thread_count);
  recovery::StorePosition position;
  position.set_revision(recovery::imported_revision);
  position.set_history_number(recovery::initial_history_number);
  position.set_network_id(network_id);
  builder.finish_store(position);
  {
    // Replicas that were given the same accounts separately have the same store.
    RocksStore store(store_paths[0]);
    position.set_generation_id(hash_integers(network_id, store.get_digest()));
    store.set_generation(position);
  }

  for (std::size_t index = 1; index < store_paths.size(); ++index) {
    fs::copy(store_paths[0], store_paths[index]);
  }
  for (std::size_t index = 0; index < store_paths.size(); ++index) {
    install_origin(data_directories[index], store_paths[index], {.network_id = network_id});
  }
}

}  // namespace cedarline::directory
