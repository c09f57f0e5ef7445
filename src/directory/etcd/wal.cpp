#include "directory/etcd/wal.hpp"

#include <algorithm>
#include <fstream>

#include "directory/disk/checksum.hpp"
#include "directory/etcd/wal.pb.h"
#include "runtime/files.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

/// etcd's own limit.
constexpr std::uint64_t record_size_max = std::uint64_t{10} << 20;
constexpr std::uint64_t frame_alignment = 8;
/// The top byte of a frame's header is 0, or padding_flag plus the size of the padding.
constexpr int padding_shift = 56;
constexpr std::uint64_t padding_flag = 0x80;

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

WalScanner scan_segments(const std::vector<fs::path>& paths,
                         const WalScanner::Visitor& visit_record) {
  WalScanner scanner;
  for (const fs::path& path : paths) {
    std::ifstream file(path, std::ios::binary);
    if (!file) {
      runtime::throw_system_error(path.string());
    }
    if (scanner.scan_segment(file, visit_record) == 0) {
      if (path == paths.front()) {
        throw DamagedLogError(path.string() + " has no valid record");
      }
      break;
    }
  }
  return scanner;
}

}  // namespace

std::uint64_t WalScanner::scan_segment(std::istream& segment, const Visitor& visit_record) {
  std::uint64_t valid_size = 0;
  WalRecord record;
  while (const std::uint64_t frame_size = read_frame(segment, record)) {
    if (!accept_record(record)) {
      break;
    }
    valid_size += frame_size;
    if (visit_record) {
      visit_record(record);
    }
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
  // etcd ignores a snapshot until a hard state commits it.
  if (snapshot_position_.index <= commit_index_) {
    last_position_ = std::max(last_position_, snapshot_position_);
  }
  return true;
}

bool WalScanner::interpret_record(const WalRecord& record) {
  if (WalEntry entry; record.type() == WalRecord::ENTRY && entry.ParseFromString(record.data())) {
    // An entry replaces all entries from its index on.
    last_position_ = {entry.term(), entry.index()};
    return true;
  }
  if (WalHardState state;
      record.type() == WalRecord::HARD_STATE && state.ParseFromString(record.data())) {
    current_term_ = state.term();
    commit_index_ = state.commit();
    return true;
  }
  if (WalSnapshot snapshot;
      record.type() == WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data())) {
    snapshot_position_ = {snapshot.term(), snapshot.index()};
    return true;
  }
  return record.type() == WalRecord::METADATA;
}

WalWriter::WalWriter(std::ostream& output, std::uint32_t crc) : output_(output), crc_(crc) {
  write_record(WalRecord::CRC, {});
}

void WalWriter::write_hard_state(std::uint64_t term, std::uint64_t commit_index) {
  WalHardState state;
  state.set_term(term);
  state.set_commit(commit_index);
  write_record(WalRecord::HARD_STATE, state.SerializeAsString());
}

void WalWriter::write_record(WalRecord::Type type, const std::string& data) {
  crc_ = compute_crc32c(data, crc_);
  WalRecord record;
  record.set_type(type);
  record.set_crc(crc_);
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding_size = get_padding_size(bytes.size());
  const std::uint64_t header =
      bytes.size() | (padding_size == 0 ? 0 : (padding_flag | padding_size) << padding_shift);
  output_ << as_string_view(wire::Writer().write(header).get_view()) << bytes
          << std::string(padding_size, '\0');
}

std::optional<RaftPosition> read_last_position(const fs::path& data_directory) {
  if (!fs::exists(data_directory / "member/wal")) {
    return std::nullopt;
  }
  return scan_segments(list_segments(data_directory), {}).get_last_position();
}

void copy_member_files(const fs::path& data_directory, const fs::path& output_directory,
                       const CopyOptions& options) {
  if (!fs::exists(data_directory / "member/snap/db")) {
    throw DamagedLogError(data_directory.string() + " has no etcd database");
  }
  for (const char* name : {"", "member", "member/wal"}) {
    runtime::create_private_directory(output_directory / name);
  }
  fs::copy(data_directory / "member/snap", output_directory / "member/snap");

  WalMetadata metadata;
  metadata.set_member_id(options.member_id);
  metadata.set_cluster_id(options.member_id);
  const std::vector<fs::path> segments = list_segments(data_directory);
  const fs::path output_path = output_directory / "member/wal" / segments.front().filename();
  std::ofstream output(output_path, std::ios::binary);
  WalWriter writer(output);
  writer.write_record(WalRecord::METADATA, metadata.SerializeAsString());
  const WalScanner scanner = scan_segments(segments, [&](const WalRecord& record) {
    if (record.type() != WalRecord::CRC && record.type() != WalRecord::METADATA) {
      writer.write_record(record.type(), record.data());
    }
  });
  writer.write_hard_state(scanner.get_current_term(),
                          options.commit_index.value_or(scanner.get_last_position().index));
  if (!output.flush()) {
    runtime::throw_system_error(output_path.string());
  }
}

}  // namespace cedarline::directory::etcd
