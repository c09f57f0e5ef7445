#include "directory/store/rocks_store.hpp"

#include <numeric>
#include <utility>

#include <fmt/core.h>
#include <rocksdb/convenience.h>
#include <rocksdb/utilities/checkpoint.h>

#include "base/check.hpp"
#include "base/ids.hpp"
#include "directory/store/store_verifier.hpp"

namespace cedarline::directory {
namespace {

ByteView to_byte_view(const rocksdb::Slice& slice) { return as_byte_view(slice.ToStringView()); }

std::string to_map_key(ByteView key) {
  CEDARLINE_CHECK(!key.empty());
  return std::string(as_string_view(key));
}

bool is_queue_key(ByteView key) { return !key.empty() && key.front() == queue_key_prefix; }

void ignore_entry(ByteView /*key*/, ByteView /*value*/) {}

}  // namespace

RocksStore::RocksStore(const std::filesystem::path& directory, std::size_t cache_size,
                       std::uint32_t thread_count)
    : database_(open_database(directory, make_database_options(cache_size, thread_count))),
      uncommitted_writes_(std::make_unique<rocksdb::WriteBatch>()),
      last_erased_queue_key_(
          as_string_view(get_value(queue_bound_key).value_or(to_bytes(queue_bound_key)))),
      committed_queue_bound_(last_erased_queue_key_) {
  // sync_position keeps this key's file, so it is missing only if the WAL has lost synced writes.
  rocksdb::PinnableSlice value;
  check_status(
      database_->instance->Get({}, database_->queue.get(), committed_queue_bound_, &value));
  const CommitRecord record = read_commit_record(*database_->instance);
  position_ = record.position;
  commit_number_ = record.commit_number;
  digest_ = record.digest;
  certification_ = record.certification;
  committed_digest_ = get_digest();
  expected_digest_ = record.expected_digest;
  if (committed_digest_ != expected_digest_) {
    throw UncertifiedStoreError(fmt::format(
        "the state digest at revision {} is not the one that a majority certified at revision {} "
        "plus the changes of the later log entries",
        position_.revision(), certification_.certified_revision()));
  }
}

RocksStore::~RocksStore() = default;

std::optional<Bytes> RocksStore::get_value(ByteView key) {
  if (const auto entry = recent_values_.find(to_map_key(key)); entry != recent_values_.end()) {
    return entry->second;
  }
  return read_committed_value(key);
}

std::optional<Bytes> RocksStore::read_committed_value(ByteView key) const {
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
    digest_.queue_sum += get_queue_hashes().emplace_back(
        hash_stored_pair(as_string_view(key), as_string_view(value)));
    check_status(uncommitted_writes_->Put(database_->queue.get(), to_slice(key), to_slice(value)));
  } else {
    write_value(key, to_bytes(value));
  }
}

void RocksStore::erase_value(ByteView key) {
  if (is_queue_key(key)) {
    CEDARLINE_CHECK(!get_queue_hashes().empty());
    digest_.queue_sum -= queue_hashes_.front();
    queue_hashes_.pop_front();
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

std::deque<std::uint64_t> RocksStore::scan_queue(const Visitor& visitor) const {
  std::deque<std::uint64_t> hashes;
  const auto iterator = create_iterator(*database_->instance, database_->queue.get());
  for (iterator->Seek(committed_queue_bound_ + '\0'); iterator->Valid(); iterator->Next()) {
    hashes.push_back(
        hash_stored_pair(iterator->key().ToStringView(), iterator->value().ToStringView()));
    visitor(to_byte_view(iterator->key()), to_byte_view(iterator->value()));
  }
  check_status(iterator->status());
  return hashes;
}

void RocksStore::load_queue_hashes(const Visitor& visitor) {
  queue_hashes_ = scan_queue(visitor);
  if (std::reduce(queue_hashes_.begin(), queue_hashes_.end()) != digest_.queue_sum) {
    throw CorruptStoreError("the store's queue does not match its state digest");
  }
  are_queue_hashes_loaded_ = true;
}

std::deque<std::uint64_t>& RocksStore::get_queue_hashes() {
  if (!are_queue_hashes_loaded_) {
    load_queue_hashes(ignore_entry);
  }
  return queue_hashes_;
}

void RocksStore::scan_prefix(ByteView prefix, const Visitor& visitor) {
  if (is_queue_key(prefix)) {
    if (are_queue_hashes_loaded_) {
      scan_queue(visitor);
    } else {
      load_queue_hashes(visitor);
    }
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

void RocksStore::set_generation(recovery::StorePosition position) {
  position.set_revision(get_position().revision());
  commit_position(position);
}

void RocksStore::mark_as_copy() {
  certification_.set_copied_revision(get_position().revision());
  commit_position(get_position());
}

void RocksStore::accept_unlogged_changes() {
  commit_position(get_position());
  expected_digest_ = get_digest();
  commit_position(get_position());
}

// The previous values are read at the commit, because it excludes no reader and delays no answer.
void RocksStore::update_table_sum() {
  const auto hash_value = [](std::string_view key, const std::optional<Bytes>& value) {
    return value ? hash_stored_pair(key, as_string_view(*value)) : 0;
  };
  for (const auto& [key, value] : recent_values_) {
    if (is_replicated_key(key)) {
      digest_.table_sum +=
          hash_value(key, value) - hash_value(key, read_committed_value(as_byte_view(key)));
    }
  }
}

void RocksStore::commit_position(const recovery::StorePosition& position) {
  if (!are_recent_values_committed_) {
    update_table_sum();
  }
  if (position.revision() > position_.revision()) {
    expected_digest_ += get_digest() - committed_digest_;
  }
  committed_digest_ = get_digest();
  check_status(uncommitted_writes_->Put(commit_record_key,
                                        encode_commit_record({position, commit_number_ + 1, digest_,
                                                              expected_digest_, certification_})));
  check_status(database_->instance->Write({}, uncommitted_writes_.get()));
  uncommitted_writes_->Clear();
  are_recent_values_committed_ = true;
  const std::scoped_lock lock(position_mutex_);
  position_ = position;
  ++commit_number_;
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
  const std::uint64_t commit_number = commit_number_;
  lock.unlock();
  check_status(database_->instance->SyncWAL());
  synced_commit_number_ = commit_number;
  const rocksdb::Slice end_key(queue_bound);
  check_status(rocksdb::DeleteFilesInRange(database_->instance.get(), database_->queue.get(),
                                           nullptr, &end_key, /*include_end=*/false));
  return position;
}

bool RocksStore::verify_contents(const std::stop_token& stop_token) {
  get_queue_hashes();
  return verify_checksums(stop_token);
}

bool RocksStore::verify_checksums(const std::stop_token& stop_token,
                                  std::int64_t bytes_per_second) {
  const StoreVerifier verifier(*database_->instance, stop_token, bytes_per_second);
  verifier.verify_recovery(synced_commit_number_);
  verifier.verify_table_files();
  verifier.verify_table_sum();
  return !stop_token.stop_requested();
}

void RocksStore::write_checkpoint(const std::filesystem::path& directory) {
  rocksdb::Checkpoint* checkpoint = nullptr;
  check_status(rocksdb::Checkpoint::Create(database_->instance.get(), &checkpoint));
  check_status(std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory));
}

}  // namespace cedarline::directory
