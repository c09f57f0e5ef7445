#include "directory/store/store_builder.hpp"

#include <algorithm>
#include <map>
#include <set>

#include <rocksdb/sst_file_writer.h>

#include "directory/store/store_verifier.hpp"

namespace cedarline::directory {
namespace {

/// In bytes. A small store is not worth the sync of a file for each partition.
constexpr std::size_t partitioned_run_size_min = std::size_t{4} << 20;

/// Returns the first 12 bits of `key`. Partitions are merged one at a time, so keys that are a
/// prefix and a hash need a sixteenth more disk space than the finished store, not twice as much.
unsigned get_partition(ByteView key) { return key[0] * 16U + (key.size() > 1 ? key[1] / 16U : 0); }

}  // namespace

StoreBuilder::StoreBuilder(std::filesystem::path directory, std::uint32_t thread_count)
    : directory_(std::move(directory)) {
  rocksdb::Options options = make_database_options(RocksStore::default_cache_size, thread_count);
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.error_if_exists = true;
  options.disable_auto_compactions = true;
  options.rate_limiter = nullptr;
  options.sst_file_manager = nullptr;
  options.max_subcompactions = thread_count;
  database_ = open_database(directory_, options);
}

StoreBuilder::~StoreBuilder() = default;

std::string StoreBuilder::write_table_file(std::span<const Run::value_type> pairs) {
  const std::string path = directory_ / ("run-" + std::to_string(run_count_++) + ".sst");
  rocksdb::SstFileWriter writer({}, database_->instance->GetOptions());
  check_status(writer.Open(path));
  for (const auto& [key, value] : pairs) {
    check_status(writer.Put(to_slice(key), to_slice(value)));
  }
  check_status(writer.Finish());
  return path;
}

void StoreBuilder::add_run(Run run) {
  if (run.empty()) {
    return;
  }
  std::ranges::sort(run, {}, &Run::value_type::first);
  run.erase(std::ranges::unique(run, {}, &Run::value_type::first).begin(), run.end());
  std::size_t run_size = 0;
  for (const auto& [key, value] : run) {
    run_size += key.size() + value.size();
  }
  if (run_size >= partitioned_run_size_min) {
    is_partitioned_ = true;
  }
  std::vector<std::string> paths;
  for (auto begin = run.begin(); begin != run.end();) {
    const auto end =
        !is_partitioned_
            ? run.end()
            : std::ranges::upper_bound(begin, run.end(), get_partition(begin->first), {},
                                       [](const auto& pair) { return get_partition(pair.first); });
    paths.push_back(write_table_file({begin, end}));
    begin = end;
  }
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  check_status(database_->instance->IngestExternalFile(paths, options));
}

void StoreBuilder::finish_store(const recovery::StorePosition& position) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database_->instance->GetLiveFilesMetaData(&files);
  std::map<unsigned, std::set<std::string>> boundary_keys;
  for (const rocksdb::LiveFileMetaData& file : files) {
    boundary_keys[get_partition(as_byte_view(file.smallestkey))].insert(
        {file.smallestkey, file.largestkey});
  }
  for (const auto& [partition, keys] : boundary_keys) {
    const rocksdb::Slice first_key(*keys.begin());
    const rocksdb::Slice last_key(*keys.rbegin());
    check_status(database_->instance->CompactRange({}, &first_key, &last_key));
  }
  const StateDigest digest{.table_sum = StoreVerifier(*database_->instance).compute_table_sum()};
  rocksdb::WriteBatch batch;
  check_status(batch.Put(
      commit_record_key,
      encode_commit_record(
          {.position = position, .digest = digest, .expected_digest = digest.table_sum})));
  check_status(batch.Put(database_->queue.get(), to_slice(queue_bound_key), {}));
  check_status(database_->instance->Write({}, &batch));
  check_status(database_->instance->Flush(
      {}, {database_->instance->DefaultColumnFamily(), database_->queue.get()}));
  database_->queue.reset();
  check_status(database_->instance->Close());
  database_.reset();
}

}  // namespace cedarline::directory
