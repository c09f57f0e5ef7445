#include "directory/etcd/wal.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>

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

struct Segment {
  fs::path path;
  std::uint64_t valid_size = 0;
};

std::vector<Segment> scan_segments(const fs::path& data_directory, WalScanner& scanner) {
  const fs::path wal_directory = data_directory / "member/wal";
  std::vector<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(wal_directory)) {
    if (entry.path().extension() == ".wal") {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  std::vector<Segment> segments;
  for (const fs::path& path : paths) {
    std::ifstream file(path, std::ios::binary);
    if (!file) {
      runtime::throw_system_error(path.string());
    }
    const std::uint64_t valid_size = scanner.scan_segment(file);
    if (valid_size == 0) {
      break;
    }
    segments.push_back({path, valid_size});
  }
  if (segments.empty()) {
    throw DamagedLogError(wal_directory.string() + " has no valid record");
  }
  return segments;
}

/// Copies only the valid prefix: the rest is mostly preallocated space.
void copy_segment(const Segment& segment, const fs::path& output_path) {
  const runtime::Descriptor input(open(segment.path.c_str(), O_RDONLY | O_CLOEXEC));
  const runtime::Descriptor output(open(output_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  for (std::uint64_t remaining_size = segment.valid_size; remaining_size > 0;) {
    const ssize_t copied_size = sendfile(output.get(), input.get(), nullptr, remaining_size);
    if (copied_size <= 0) {
      runtime::throw_system_error("cannot copy " + segment.path.string());
    }
    remaining_size -= copied_size;
  }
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

std::string WalScanner::encode_commit_record(std::uint64_t commit_index) const {
  WalHardState state;
  state.set_term(std::max(current_term_, last_position_.term));
  state.set_commit(commit_index);
  WalRecord record;
  record.set_type(WalRecord::HARD_STATE);
  record.set_data(state.SerializeAsString());
  record.set_crc(compute_crc32c(record.data(), crc_.value_or(0)));
  return encode_wal_frame(record);
}

std::string encode_wal_frame(const WalRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding_size = get_padding_size(bytes.size());
  const std::uint64_t header =
      bytes.size() | (padding_size == 0 ? 0 : (padding_flag | padding_size) << padding_shift);
  return std::string(as_string_view(wire::Writer().write(header).get_view())) + bytes +
         std::string(padding_size, '\0');
}

std::optional<RaftPosition> read_last_position(const fs::path& data_directory) {
  if (!fs::exists(data_directory / "member/wal")) {
    return std::nullopt;
  }
  WalScanner scanner;
  scan_segments(data_directory, scanner);
  return scanner.get_last_position();
}

void copy_member_as_committed(const fs::path& data_directory, const fs::path& output_directory) {
  if (!fs::exists(data_directory / "member/snap/db")) {
    throw DamagedLogError(data_directory.string() + " has no etcd database");
  }
  runtime::create_private_directory(output_directory);
  const fs::path wal_directory = output_directory / "member/wal";
  fs::create_directories(wal_directory);
  fs::copy(data_directory / "member/snap", output_directory / "member/snap");

  WalScanner scanner;
  fs::path output_path;
  for (const Segment& segment : scan_segments(data_directory, scanner)) {
    output_path = wal_directory / segment.path.filename();
    copy_segment(segment, output_path);
  }
  std::ofstream last_segment(output_path, std::ios::binary | std::ios::app);
  if (!(last_segment << scanner.encode_commit_record(scanner.get_last_position().index)).flush()) {
    runtime::throw_system_error(output_path.string());
  }
}

}  // namespace cedarline::directory::etcd
