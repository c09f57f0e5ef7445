// Reads the write-ahead log of a stopped etcd member.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <optional>
#include <string>
#include <vector>

namespace cedarline::directory::etcd {

class WalRecord;

struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
};

/// Follows the longest valid prefix of a log. A damaged log thus equals a rolled-back one.
class WalScanner {
 public:
  /// Reads the next segment and returns the size of its valid prefix. That is 0 for a segment
  /// that does not continue the checksum of the records before it.
  std::uint64_t scan_segment(std::istream& segment);

  /// The last entry, whether or not this member knew that it was committed.
  RaftPosition get_last_position() const { return last_position_; }

  /// Returns a record that, appended to the valid prefix, sets the commit index.
  std::string encode_commit_record(std::uint64_t commit_index) const;

 private:
  bool accept_record(const WalRecord& record);
  bool interpret_record(const WalRecord& record);

  std::optional<std::uint32_t> crc_;
  RaftPosition last_position_;
  RaftPosition snapshot_position_;
  std::uint64_t current_term_ = 0;
  std::uint64_t commit_index_ = 0;
};

/// Prefixes a record with its size and pads it, as a segment stores it.
std::string encode_wal_frame(const WalRecord& record);

/// Returns nothing if `data_directory` has no write-ahead log. Throws DamagedLogError if the log
/// has no valid prefix.
std::optional<RaftPosition> read_last_position(const std::filesystem::path& data_directory);

/// Copies a member's files, with every entry marked as committed. `etcd --force-new-cluster`
/// discards the entries above the commit index on its own disk, which may be acknowledged ones.
void copy_member_as_committed(const std::filesystem::path& data_directory,
                              const std::filesystem::path& output_directory);

class DamagedLogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace cedarline::directory::etcd
