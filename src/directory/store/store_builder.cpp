#include "directory/store/store_builder.hpp"

#include <algorithm>

#include <rocksdb/sst_file_writer.h>

#include "directory/store/database.hpp"

namespace cedarline::directory {

StoreBuilder::StoreBuilder(std::filesystem::path directory, std::uint32_t thread_count)
    : directory_(std::move(directory)) {
  rocksdb::Options options = make_database_options(RocksStore::default_cache_size, thread_count);
  options.create_if_missing = true;
  options.error_if_exists = true;
  options.disable_auto_compactions = true;
  options.max_subcompactions = thread_count;
  database_ = open_database(directory_, options);
}

StoreBuilder::~StoreBuilder() = default;

void StoreBuilder::add_run(Run run) {
  if (run.empty()) {
    return;
  }
  std::ranges::sort(run, {}, &Run::value_type::first);
  run.erase(std::ranges::unique(run, {}, &Run::value_type::first).begin(), run.end());
  const std::string path = directory_ / ("run-" + std::to_string(run_count_++));
  rocksdb::SstFileWriter writer({}, database_->GetOptions());
  check_status(writer.Open(path));
  for (const auto& [key, value] : run) {
    check_status(writer.Put(to_slice(key), to_slice(value)));
  }
  check_status(writer.Finish());
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  check_status(database_->IngestExternalFile({path}, options));
}

void StoreBuilder::finish_store(const recovery::StorePosition& position) {
  rocksdb::WriteBatch batch;
  put_position(batch, position);
  check_status(database_->Write({}, &batch));
  check_status(database_->CompactRange({}, nullptr, nullptr));
  check_status(database_->Close());
  database_.reset();
}

}  // namespace cedarline::directory
