// Reads the write-ahead log of an etcd member.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

#include "directory/etcd/damaged_log_error.hpp"

namespace cedarline::directory::etcd {

class WalEntry;
class WalRecord;

struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

/// What a Raft entry writes to etcd's keys.
enum class Operation : std::uint8_t { none, put_entry, put_configuration };

struct RaftEntry {
  RaftPosition position;
  Operation operation = Operation::none;
  /// Of put_entry.
  std::uint32_t checksum = 0;
  /// put_configuration applies only if the previous configuration has this revision.
  std::uint64_t expected_revision = 0;
  std::string value;
};

/// Follows the longest valid prefix of a log. A damaged log thus equals a rolled-back one.
class WalScanner {
 public:
  /// Only the entries after `applied_index` keep their `value`.
  explicit WalScanner(std::uint64_t applied_index = UINT64_MAX) : applied_index_(applied_index) {}

  /// Reads the next segment and returns the size of its valid prefix. That is 0 for a segment
  /// that does not continue the checksum of the records before it.
  std::uint64_t scan_segment(std::istream& segment);

  /// With consecutive indexes, and without those that were overwritten. The first stands for a
  /// snapshot or for the purged segments: it has no operation, and may have the term 0.
  const std::deque<RaftEntry>& get_entries() const { return entries_; }

  /// The last entry, whether or not this member knew that it was committed.
  RaftPosition get_last_position() const {
    return entries_.empty() ? RaftPosition() : entries_.back().position;
  }

  std::uint64_t get_commit_index() const { return commit_index_; }

 private:
  bool accept_record(const WalRecord& record);
  bool interpret_record(const WalRecord& record);
  void append_entry(const WalEntry& message);
  void apply_pending_snapshot();

  std::uint64_t applied_index_;
  std::optional<std::uint32_t> crc_;
  std::deque<RaftEntry> entries_;
  /// etcd ignores a snapshot until a hard state commits it. The index is 0 if there is none.
  RaftPosition pending_snapshot_;
  std::uint64_t commit_index_ = 0;
};

/// Throws DamagedLogError if the file is missing or the disk fails.
std::ifstream open_log_file(const std::filesystem::path& path);

/// Throws DamagedLogError if the log is missing or unreadable, or has no valid prefix.
WalScanner scan_wal(const std::filesystem::path& data_directory,
                    std::uint64_t applied_index = UINT64_MAX);

/// Returns nothing if `data_directory` has no write-ahead log. Throws as scan_wal does.
std::optional<RaftPosition> read_last_position(const std::filesystem::path& data_directory);

}  // namespace cedarline::directory::etcd
