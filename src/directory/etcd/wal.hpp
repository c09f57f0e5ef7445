// Reads the write-ahead log of a stopped etcd member.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <iostream>
#include <optional>
#include <string>

#include "directory/etcd/wal.pb.h"

namespace cedarline::directory::etcd {

struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

/// Follows the longest valid prefix of a log. A damaged log thus equals a rolled-back one.
class WalScanner {
 public:
  using Visitor = std::function<void(const WalRecord&)>;

  /// Reads the next segment and returns the size of its valid prefix. That is 0 for a segment
  /// that does not continue the checksum of the records before it.
  std::uint64_t scan_segment(std::istream& segment, const Visitor& visit_record = {});

  /// The last entry, whether or not this member knew that it was committed.
  RaftPosition get_last_position() const { return last_position_; }

  std::uint64_t get_current_term() const { return std::max(current_term_, last_position_.term); }

 private:
  bool accept_record(const WalRecord& record);
  bool interpret_record(const WalRecord& record);

  std::optional<std::uint32_t> crc_;
  RaftPosition last_position_;
  RaftPosition snapshot_position_;
  std::uint64_t current_term_ = 0;
  std::uint64_t commit_index_ = 0;
};

/// Writes one segment.
class WalWriter {
 public:
  /// `crc` is that of the segments before it.
  explicit WalWriter(std::ostream& output, std::uint32_t crc = 0);

  void write_record(WalRecord::Type type, const std::string& data);
  void write_hard_state(std::uint64_t term, std::uint64_t commit_index);
  std::uint32_t get_crc() const { return crc_; }

 private:
  std::ostream& output_;
  std::uint32_t crc_;
};

/// Returns nothing if `data_directory` has no write-ahead log. Throws DamagedLogError if the log
/// has no valid prefix.
std::optional<RaftPosition> read_last_position(const std::filesystem::path& data_directory);

struct CopyOptions {
  /// The default is an id that is in no cluster. `etcd --force-new-cluster` makes an unknown member
  /// the only voter, but leaves a learner a learner, which then never leads.
  std::uint64_t member_id = 1;
  /// The default is the last entry. `etcd --force-new-cluster` discards the entries above the
  /// commit index on its own disk, which may be acknowledged ones.
  std::optional<std::uint64_t> commit_index;
};

/// Copies a member's files, with the valid prefix of its write-ahead log, for build_seed.
void copy_member_files(const std::filesystem::path& data_directory,
                       const std::filesystem::path& output_directory,
                       const CopyOptions& options = {});

class DamagedLogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace cedarline::directory::etcd
