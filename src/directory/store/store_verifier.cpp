#include "directory/store/store_verifier.hpp"

#include <fcntl.h>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <rocksdb/convenience.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/version.h>

#include "directory/store/pacing_rate_limiter.hpp"
#include "directory/store/table_footer.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::directory {
namespace {

constexpr std::size_t readahead_size = std::size_t{256} * 1024;
/// An iterator keeps replaced table files on disk, so each reads only this many bytes.
constexpr std::size_t scan_step_size = std::size_t{1} << 20;
constexpr Duration read_burst_duration = 100ms;

bool supports_direct_reads(const std::string& path) {
  return runtime::Descriptor(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)).is_open();
}

/// No file of the store is deleted or truncated while the result exists.
auto pin_files(rocksdb::DB& instance) {
  check_status(instance.DisableFileDeletions());
  return absl::Cleanup([&instance] {
#if ROCKSDB_MAJOR >= 9
    instance.EnableFileDeletions().PermitUncheckedError();
#else
    // The default would also end the pins of other callers.
    instance.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
#endif
  });
}

}  // namespace

StoreVerifier::StoreVerifier(rocksdb::DB& instance, std::stop_token stop_token,
                             std::int64_t bytes_per_second)
    : instance_(instance), stop_token_(std::move(stop_token)) {
  if (bytes_per_second > 0) {
    rate_limiter_ = std::make_shared<PacingRateLimiter>(
        bytes_per_second, read_burst_duration, rocksdb::RateLimiter::Mode::kReadsOnly, stop_token_);
  }
}

void StoreVerifier::verify_recovery(std::uint64_t synced_commit_number) const {
  const auto pin = pin_files(instance_);
  const std::uint64_t commit_number = inspect_files(instance_.GetName()).recoverable_commit_number;
  if (commit_number < synced_commit_number) {
    throw CorruptStoreError(fmt::format("the store's files end at commit {}, but {} was synced",
                                        commit_number, synced_commit_number));
  }
}

std::vector<rocksdb::LiveFileMetaData> StoreVerifier::list_table_files() const {
  std::vector<rocksdb::LiveFileMetaData> files;
  instance_.GetLiveFilesMetaData(&files);
  return files;
}

void StoreVerifier::verify_table_files() const {
  rocksdb::Options options = make_inspection_options();
  options.rate_limiter = rate_limiter_;
  rocksdb::ReadOptions read_options;
  read_options.readahead_size = readahead_size;
  read_options.rate_limiter_priority = rocksdb::Env::IO_LOW;
  for (const rocksdb::LiveFileMetaData& file : list_table_files()) {
    if (stop_token_.stop_requested()) {
      return;
    }
    // The paced deletion truncates a file, and RocksDB asserts that a direct read is not short.
    const auto pin = pin_files(instance_);
    if (std::ranges::count(list_table_files(), file.name, &rocksdb::LiveFileMetaData::name) == 0) {
      continue;
    }
    const std::string path = file.db_path + file.name;
    check_table_footer(path);
    rocksdb::EnvOptions file_options;
    file_options.use_direct_reads = rate_limiter_ && supports_direct_reads(path);
    check_status(rocksdb::VerifySstFileChecksum(options, file_options, read_options, path,
                                                file.largest_seqno));
  }
}

void StoreVerifier::verify_table_sum() const {
  rocksdb::ManagedSnapshot snapshot(&instance_);
  const StateDigest digest = read_commit_record(instance_, snapshot.snapshot()).digest;
  if (compute_table_sum(snapshot.snapshot()) != digest.table_sum && !stop_token_.stop_requested()) {
    throw CorruptStoreError("the store's keys and values do not match its state digest");
  }
}

std::uint64_t StoreVerifier::compute_table_sum(const rocksdb::Snapshot* snapshot) const {
  std::uint64_t sum = 0;
  for (std::string next_key; !stop_token_.stop_requested();) {
    const auto iterator = create_iterator(instance_, instance_.DefaultColumnFamily(), snapshot);
    std::size_t read_size = 0;
    for (iterator->Seek(next_key); iterator->Valid() && read_size < scan_step_size;
         iterator->Next()) {
      if (is_replicated_key(iterator->key().ToStringView())) {
        sum += hash_stored_pair(iterator->key().ToStringView(), iterator->value().ToStringView());
      }
      read_size += iterator->key().size() + iterator->value().size();
    }
    check_status(iterator->status());
    if (!iterator->Valid()) {
      break;
    }
    next_key = iterator->key().ToString();
    while (rate_limiter_ && read_size > 0) {
      read_size -= rate_limiter_->RequestToken(read_size, /*alignment=*/0, rocksdb::Env::IO_LOW,
                                               nullptr, rocksdb::RateLimiter::OpType::kRead);
    }
  }
  return sum;
}

}  // namespace cedarline::directory
