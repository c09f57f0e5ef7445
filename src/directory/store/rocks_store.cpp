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

bool is_queue_key(ByteView key) { return !key.empty() && key.front() == queue_key_prefix; }

std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& instance,
                                                   rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  return std::unique_ptr<rocksdb::Iterator>(instance.NewIterator(options, family));
}

}  // namespace

RocksStore::RocksStore(const std::filesystem::path& directory, std::size_t cache_size,
                       std::uint32_t thread_count)
    : database_(open_database(directory, make_database_options(cache_size, thread_count))),
      uncommitted_writes_(std::make_unique<rocksdb::WriteBatch>()),
      last_erased_queue_key_(
          as_string_view(get_value(queue_bound_key).value_or(to_bytes(queue_bound_key)))),
      position_(read_position(*database_->instance)),
      committed_queue_bound_(last_erased_queue_key_) {
  // sync_position keeps this key's file, so it is missing only if the WAL has lost synced writes.
  rocksdb::PinnableSlice value;
  check_status(
      database_->instance->Get({}, database_->queue.get(), committed_queue_bound_, &value));
}

RocksStore::~RocksStore() = default;

std::optional<Bytes> RocksStore::get_value(ByteView key) {
  if (const auto entry = recent_values_.find(to_map_key(key)); entry != recent_values_.end()) {
    return entry->second;
  }
  rocksdb::PinnableSlice value;
  const rocksdb::Status status = database_->instance->Get(
      {}, database_->instance->DefaultColumnFamily(), to_slice(key), &value);
  if (status.IsNotFound()) {
    return std::nullopt;
  }
  check_status(status);
  return to_bytes(to_byte_view(value));
}

void RocksStore::put_value(ByteView key, ByteView value) {
  if (is_queue_key(key)) {
    check_status(uncommitted_writes_->Put(database_->queue.get(), to_slice(key), to_slice(value)));
  } else {
    write_value(key, to_bytes(value));
  }
}

void RocksStore::erase_value(ByteView key) {
  if (is_queue_key(key)) {
    last_erased_queue_key_ = as_string_view(key);
    check_status(uncommitted_writes_->Put(to_slice(queue_bound_key), last_erased_queue_key_));
  } else {
    write_value(key, std::nullopt);
  }
}

void RocksStore::write_value(ByteView key, std::optional<Bytes> value) {
  check_status(value ? uncommitted_writes_->Put(to_slice(key), to_slice(*value))
                     : uncommitted_writes_->Delete(to_slice(key)));
  if (std::exchange(are_recent_values_committed_, false)) {
    recent_values_.clear();
  }
  recent_values_[to_map_key(key)] = std::move(value);
}

void RocksStore::scan_queue(const Visitor& visitor) {
  const auto iterator = create_iterator(*database_->instance, database_->queue.get());
  for (iterator->Seek(committed_queue_bound_ + '\0'); iterator->Valid(); iterator->Next()) {
    visitor(to_byte_view(iterator->key()), to_byte_view(iterator->value()));
  }
  check_status(iterator->status());
}

void RocksStore::scan_prefix(ByteView prefix, const Visitor& visitor) {
  if (is_queue_key(prefix)) {
    scan_queue(visitor);
    return;
  }
  const auto iterator =
      create_iterator(*database_->instance, database_->instance->DefaultColumnFamily());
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
  put_position(*uncommitted_writes_, position);
  check_status(database_->instance->Write({}, uncommitted_writes_.get()));
  uncommitted_writes_->Clear();
  are_recent_values_committed_ = true;
  const std::scoped_lock lock(position_mutex_);
  position_ = position;
  committed_queue_bound_ = last_erased_queue_key_;
}

Revision RocksStore::get_revision() const { return Revision{get_position().revision()}; }

recovery::StorePosition RocksStore::get_position() const {
  const std::scoped_lock lock(position_mutex_);
  return position_;
}

recovery::StorePosition RocksStore::sync_position() {
  std::unique_lock lock(position_mutex_);
  recovery::StorePosition position = position_;
  const std::string queue_bound = committed_queue_bound_;
  lock.unlock();
  check_status(database_->instance->SyncWAL());
  const rocksdb::Slice end_key(queue_bound);
  check_status(rocksdb::DeleteFilesInRange(database_->instance.get(), database_->queue.get(),
                                           nullptr, &end_key, /*include_end=*/false));
  return position;
}

bool RocksStore::verify_checksums(const std::stop_token& stop_token) {
  // Keeps the listed files while compactions replace them.
  check_status(database_->instance->DisableFileDeletions());
  const absl::Cleanup enable_deletions = [this] {
    database_->instance->EnableFileDeletions(false).PermitUncheckedError();
  };
  std::vector<rocksdb::LiveFileMetaData> files;
  database_->instance->GetLiveFilesMetaData(&files);
  rocksdb::ReadOptions options;
  options.readahead_size = verification_readahead_size;
  options.fill_cache = false;
  for (auto file = files.begin(); file != files.end() && !stop_token.stop_requested(); ++file) {
    check_status(rocksdb::VerifySstFileChecksum(database_->instance->GetOptions(), {}, options,
                                                file->db_path + file->name, file->largest_seqno));
  }
  return !stop_token.stop_requested();
}

void RocksStore::write_checkpoint(const std::filesystem::path& directory) {
  rocksdb::Checkpoint* checkpoint = nullptr;
  check_status(rocksdb::Checkpoint::Create(database_->instance.get(), &checkpoint));
  check_status(std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory));
}

}  // namespace cedarline::directory
