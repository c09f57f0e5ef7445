#include "directory/etcd/wal.hpp"

#include <algorithm>
#include <utility>

#include "directory/disk/checksum.hpp"
#include "directory/disk/media_error.hpp"
#include "directory/etcd/log_record.hpp"
#include "directory/etcd/wal.pb.h"
#include "directory/rpc/etcd.pb.h"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

/// etcd's own limit.
constexpr std::uint64_t record_size_max = std::uint64_t{10} << 20;
constexpr std::uint64_t frame_alignment = 8;
/// The top byte of a frame's header describes its padding.
constexpr int padding_shift = 56;

constexpr std::uint64_t get_padding_size(std::uint64_t record_size) {
  return (frame_alignment - record_size % frame_alignment) % frame_alignment;
}

/// Returns the size of the frame, or 0 at the end of the segment's records.
std::uint64_t read_frame(std::istream& segment, WalRecord& record) {
  std::uint64_t header = 0;
  segment.read(reinterpret_cast<char*>(&header), sizeof(header));
  const std::uint64_t record_size = header & ((std::uint64_t{1} << padding_shift) - 1);
  if (!segment || record_size == 0 || record_size > record_size_max) {
    return 0;
  }
  std::string frame(record_size + get_padding_size(record_size), '\0');
  if (!segment.read(frame.data(), std::ssize(frame)) ||
      !record.ParseFromArray(frame.data(), static_cast<int>(record_size)) || !record.has_type()) {
    return 0;
  }
  return sizeof(header) + frame.size();
}

/// In log order. Throws DamagedLogError if there is none.
std::vector<fs::path> list_segments(const fs::path& data_directory) {
  const fs::path wal_directory = data_directory / "member/wal";
  check_log(fs::exists(wal_directory), "etcd's WAL is missing");
  std::vector<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(wal_directory)) {
    if (entry.path().extension() == ".wal") {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  if (paths.empty()) {
    throw DamagedLogError(wal_directory.string() + " has no segment");
  }
  return paths;
}

RaftEntry decode_entry(const WalEntry& message) {
  RaftEntry entry{.position = {message.term(), message.index()}};
  WalRequest request;
  if (message.type() != 0 || !request.ParseFromString(message.data()) || !request.has_header()) {
    return entry;
  }
  if (etcdserverpb::PutRequest put; request.has_put() && put.ParseFromString(request.put())) {
    entry.operation = Operation::put_entry;
    entry.checksum = get_entry_checksum(put.value());
    entry.value = std::move(*put.mutable_value());
  } else if (etcdserverpb::TxnRequest txn; txn.ParseFromString(request.txn()) &&
                                           txn.compare_size() == 1 && txn.success_size() == 1) {
    entry.operation = Operation::put_configuration;
    entry.expected_revision = txn.compare(0).mod_revision();
    entry.value = txn.success(0).put().value();
  }
  return entry;
}

}  // namespace

std::uint64_t WalScanner::scan_segment(std::istream& segment) {
  std::uint64_t valid_size = 0;
  WalRecord record;
  while (const std::uint64_t frame_size = read_frame(segment, record)) {
    if (!accept_record(record)) {
      break;
    }
    valid_size += frame_size;
  }
  return valid_size;
}

bool WalScanner::accept_record(const WalRecord& record) {
  if (record.type() == WalRecord::CRC) {
    // The oldest remaining segment continues the checksum of purged ones.
    crc_ = crc_.value_or(record.crc());
    return crc_ == record.crc();
  }
  if (!crc_ || compute_crc32c(record.data(), *crc_) != record.crc() || !interpret_record(record)) {
    return false;
  }
  crc_ = record.crc();
  if (pending_snapshot_.index <= commit_index_) {
    apply_pending_snapshot();
  }
  return true;
}

bool WalScanner::interpret_record(const WalRecord& record) {
  if (WalEntry entry; record.type() == WalRecord::ENTRY && entry.ParseFromString(record.data())) {
    append_entry(entry);
    return true;
  }
  if (WalHardState state;
      record.type() == WalRecord::HARD_STATE && state.ParseFromString(record.data())) {
    commit_index_ = state.commit();
    return true;
  }
  if (WalSnapshot snapshot;
      record.type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data())) {
    pending_snapshot_ = {snapshot.term(), snapshot.index()};
    return true;
  }
  return record.type() == WalRecord::METADATA;
}

void WalScanner::append_entry(const WalEntry& message) {
  apply_pending_snapshot();
  // An entry replaces all entries from its index on.
  while (!entries_.empty() && get_last_position().index >= message.index()) {
    entries_.pop_back();
  }
  if (entries_.empty() || get_last_position().index + 1 != message.index()) {
    entries_.assign(1, {.position = {.index = message.index() - 1}});
  }
  RaftEntry& entry = entries_.emplace_back(decode_entry(message));
  if (message.index() <= applied_index_) {
    std::string().swap(entry.value);
  }
}

void WalScanner::apply_pending_snapshot() {
  const RaftPosition snapshot = std::exchange(pending_snapshot_, {});
  const std::uint64_t first_index = entries_.empty() ? 0 : entries_.front().position.index;
  if (snapshot.index == 0 || snapshot.index < first_index) {
    return;
  }
  // The member's own snapshots leave its entries valid. One from the leader replaces them.
  if (const std::uint64_t offset = snapshot.index - first_index;
      offset < entries_.size() && entries_[offset].position == snapshot) {
    return;
  }
  std::erase_if(entries_, [&](const RaftEntry& entry) {
    return entry.position.index <= snapshot.index || entry.position.term < snapshot.term;
  });
  if (!entries_.empty() && entries_.front().position.index != snapshot.index + 1) {
    entries_.clear();
  }
  entries_.push_front({.position = snapshot});
}

std::ifstream open_log_file(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    const std::error_code error(errno, std::generic_category());
    if (error.value() == ENOENT || is_media_error(error.message())) {
      throw DamagedLogError(path.string() + ": " + error.message());
    }
    throw std::system_error(error, path.string());
  }
  return file;
}

WalScanner scan_wal(const fs::path& data_directory, std::uint64_t applied_index) {
  const std::vector<fs::path> paths = list_segments(data_directory);
  WalScanner scanner(applied_index);
  for (const fs::path& path : paths) {
    std::ifstream file = open_log_file(path);
    const std::uint64_t valid_size = scanner.scan_segment(file);
    if (file.bad()) {
      throw DamagedLogError(path.string() + " is unreadable");
    }
    if (valid_size == 0) {
      if (path == paths.front()) {
        throw DamagedLogError(path.string() + " has no valid record");
      }
      break;
    }
  }
  return scanner;
}

std::optional<RaftPosition> read_last_position(const fs::path& data_directory) {
  if (!fs::exists(data_directory / "member/wal")) {
    return std::nullopt;
  }
  return scan_wal(data_directory).get_last_position();
}

}  // namespace cedarline::directory::etcd
