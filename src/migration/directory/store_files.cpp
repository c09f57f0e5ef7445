#include "migration/directory/store_files.hpp"

#include "directory/core/store_format.hpp"
#include "directory/store/page_checksums.hpp"
#include "directory/store/store_verifier.hpp"
#include "migration/directory/generation_file.hpp"
#include "runtime/files.hpp"

namespace cedarline::migration {
namespace {

namespace fs = std::filesystem;
using directory::check_status;

constexpr std::uint8_t version_without_digest = 2;
constexpr std::size_t copy_block_size = std::size_t{1} << 20;
/// RocksDB ignores a file of this name.
constexpr const char* copy_file_name = "converted.sst";
/// Version 0.2 marks the download of an unconfirmed store with it.
constexpr const char* copy_mark_name = "unconfirmed-copy";

/// A trailer that was appended in place could be torn on every replica by one power loss.
void copy_table_file(const fs::path& source_path, const fs::path& target_path) {
  std::unique_ptr<rocksdb::SequentialFile> source;
  std::unique_ptr<rocksdb::WritableFile> target;
  check_status(rocksdb::Env::Default()->NewSequentialFile(source_path, &source, {}));
  rocksdb::EnvOptions options;
  options.use_mmap_writes = false;
  check_status(
      directory::get_page_checksum_environment()->NewWritableFile(target_path, &target, options));
  std::string buffer(copy_block_size, '\0');
  rocksdb::Slice block;
  do {
    check_status(source->Read(buffer.size(), &block, buffer.data()));
    check_status(target->Append(block));
  } while (!block.empty());
  check_status(target->Sync());
  check_status(target->Close());
}

void add_page_checksums(const fs::path& path) {
  const fs::path copy_path = path / copy_file_name;
  fs::remove(copy_path);
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(path), {})) {
    if (file.extension() != ".sst") {
      continue;
    }
    std::uint64_t contents_size = 0;
    check_status(directory::get_page_checksum_environment()->GetFileSize(file, &contents_size));
    if (contents_size == fs::file_size(file)) {
      copy_table_file(file, copy_path);
      fs::rename(copy_path, file);
    }
  }
  runtime::sync_directory(path);
}

directory::StateDigest compute_digest(directory::Database& database) {
  directory::StateDigest digest{
      .table_sum = directory::StoreVerifier(*database.instance).compute_table_sum()};
  std::string erased_key;
  const rocksdb::Slice bound_key = directory::to_slice(directory::queue_bound_key);
  if (const rocksdb::Status status = database.instance->Get({}, bound_key, &erased_key);
      status.IsNotFound()) {
    erased_key = bound_key.ToString();
  } else {
    check_status(status);
  }
  const auto iterator = directory::create_iterator(*database.instance, database.queue.get());
  for (iterator->Seek(erased_key + '\0'); iterator->Valid(); iterator->Next()) {
    digest.queue_sum += directory::hash_stored_pair(iterator->key().ToStringView(),
                                                    iterator->value().ToStringView());
  }
  check_status(iterator->status());
  return digest;
}

/// Version 2 has only the position. Version 3 has the commit number and the digest before it.
void convert_commit_record(const fs::path& path) {
  const auto database = directory::open_database(
      path, directory::make_database_options(directory::RocksStore::default_cache_size, 1));
  std::string value;
  check_status(database->instance->Get({}, directory::commit_record_key, &value));
  directory::CommitRecord record{.commit_number = directory::get_commit_number(value) + 1,
                                 .digest = compute_digest(*database)};
  record.expected_digest = record.digest.table_sum + record.digest.queue_sum;
  wire::Reader reader(as_byte_view(value));
  if (reader.read<std::uint8_t>() != version_without_digest) {
    reader.read<std::uint64_t>();
    // The page checksums have taken each block as it was, also a stale one.
    const auto stored = reader.read<directory::StateDigest>();
    if (stored.table_sum != record.digest.table_sum ||
        stored.queue_sum != record.digest.queue_sum) {
      throw directory::CorruptStoreError("the store's keys and values do not match its digest");
    }
  }
  directory::recovery::StorePosition& position = record.position;
  directory::check_stored_value(reader.is_valid() && position.ParseFromString(std::string(
                                                         as_string_view(reader.read_remaining()))),
                                "the commit record");
  position.set_history_number(
      derive_history_number(position.history_number(), position.generation_number()));
  if (fs::exists(path / copy_mark_name)) {
    record.certification.set_copied_revision(position.revision());
  }
  rocksdb::WriteOptions options;
  options.sync = true;
  check_status(database->instance->Put(options, directory::commit_record_key,
                                       directory::encode_commit_record(record)));
  fs::remove(path / copy_mark_name);
}

}  // namespace

std::unique_ptr<directory::RocksStore> open_store(const fs::path& path, std::size_t cache_size,
                                                  std::uint32_t thread_count) try {
  return std::make_unique<directory::RocksStore>(path, cache_size, thread_count);
} catch (const directory::OutdatedStoreFormatError&) {
  add_page_checksums(path);
  convert_commit_record(path);
  return std::make_unique<directory::RocksStore>(path, cache_size, thread_count);
}

}  // namespace cedarline::migration
