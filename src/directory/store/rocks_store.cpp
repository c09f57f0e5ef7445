#include "directory/store/rocks_store.hpp"

#include <utility>

#include <absl/cleanup/cleanup.h>
#include <rocksdb/convenience.h>
#include <rocksdb/utilities/checkpoint.h>

#include "base/check.hpp"
#include "base/ids.hpp"
#include "directory/store/database.hpp"

namespace cedarline::directory {
namespace {

constexpr std::size_t verification_readahead_size = std::size_t{256} * 1024;

ByteView to_byte_view(const rocksdb::Slice& slice) { return as_byte_view(slice.ToStringView()); }

std::string to_map_key(ByteView key) {
  CEDARLINE_CHECK(!key.empty());
  return std::string(as_string_view(key));
}

}  // namespace

RocksStore::RocksStore(const std::filesystem::path& directory, std::size_t cache_size,
                       std::uint32_t thread_count)
    : database_(open_database(directory, make_database_options(cache_size, thread_count))),
      position_(read_position(*database_)) {}

RocksStore::~RocksStore() = default;

std::optional<Bytes> RocksStore::get_value(ByteView key) {
  if (const auto entry = uncommitted_values_.find(to_map_key(key));
      entry != uncommitted_values_.end()) {
    return entry->second;
  }
  rocksdb::PinnableSlice value;
  const rocksdb::Status status =
      database_->Get({}, database_->DefaultColumnFamily(), to_slice(key), &value);
  if (status.IsNotFound()) {
    return std::nullopt;
  }
  check_status(status);
  return to_bytes(to_byte_view(value));
}

void RocksStore::put_value(ByteView key, ByteView value) {
  uncommitted_values_[to_map_key(key)] = to_bytes(value);
}

void RocksStore::erase_value(ByteView key) { uncommitted_values_[to_map_key(key)] = std::nullopt; }

void RocksStore::scan_prefix(ByteView prefix, const Visitor& visitor) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
  for (iterator->Seek(to_slice(prefix));
       iterator->Valid() && (prefix.empty() || iterator->key().starts_with(to_slice(prefix)));
       iterator->Next()) {
    if (!iterator->key().empty()) {
      visitor(to_byte_view(iterator->key()), to_byte_view(iterator->value()));
    }
  }
  check_status(iterator->status());
}

void RocksStore::commit_revision(Revision revision) {
  recovery::StorePosition position = get_position();
  position.set_revision(to_underlying(revision));
  commit_position(position);
}

void RocksStore::set_generation(std::uint64_t generation_id) {
  recovery::StorePosition position = get_position();
  position.set_generation_id(generation_id);
  commit_position(position);
}

void RocksStore::commit_position(const recovery::StorePosition& position) {
  rocksdb::WriteBatch batch;
  for (const auto& [key, value] : std::exchange(uncommitted_values_, {})) {
    check_status(value ? batch.Put(key, to_slice(*value)) : batch.Delete(key));
  }
  put_position(batch, position);
  check_status(database_->Write({}, &batch));
  const std::scoped_lock lock(position_mutex_);
  position_ = position;
}

Revision RocksStore::get_revision() const { return Revision{get_position().revision()}; }

recovery::StorePosition RocksStore::get_position() const {
  const std::scoped_lock lock(position_mutex_);
  return position_;
}

recovery::StorePosition RocksStore::sync_position() {
  recovery::StorePosition position = get_position();
  check_status(database_->SyncWAL());
  return position;
}

bool RocksStore::verify_checksums(const std::stop_token& stop_token) {
  // Keeps the listed files while compactions replace them.
  check_status(database_->DisableFileDeletions());
  const absl::Cleanup enable_deletions = [this] {
    database_->EnableFileDeletions(false).PermitUncheckedError();
  };
  std::vector<rocksdb::LiveFileMetaData> files;
  database_->GetLiveFilesMetaData(&files);
  rocksdb::ReadOptions options;
  options.readahead_size = verification_readahead_size;
  options.fill_cache = false;
  for (auto file = files.begin(); file != files.end() && !stop_token.stop_requested(); ++file) {
    check_status(rocksdb::VerifySstFileChecksum(database_->GetOptions(), {}, options,
                                                file->db_path + file->name, file->largest_seqno));
  }
  return !stop_token.stop_requested();
}

void RocksStore::write_checkpoint(const std::filesystem::path& directory) {
  rocksdb::Checkpoint* checkpoint = nullptr;
  check_status(rocksdb::Checkpoint::Create(database_.get(), &checkpoint));
  check_status(std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory));
}

}  // namespace cedarline::directory
