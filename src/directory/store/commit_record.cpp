#include "directory/store/commit_record.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

// Each version adds fields before the position. RocksDB replays these records from the WAL while it
// opens a store, so they cannot be converted beforehand.
constexpr std::uint8_t oldest_version = 2;
constexpr std::uint8_t version_with_digest = 3;
constexpr std::uint8_t current_version = 4;

bool parse_field(google::protobuf::MessageLite& message, ByteView bytes) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

std::string encode_commit_record(const CommitRecord& record) {
  const std::string certification = record.certification.SerializeAsString();
  wire::Writer header;
  header.write(current_version, record.commit_number, record.digest.value(),
               record.expected_digest.value(), static_cast<std::uint32_t>(certification.size()));
  return std::string(as_string_view(header.get_view())) + certification +
         record.position.SerializeAsString();
}

std::uint64_t get_commit_number(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  const auto version = reader.read<std::uint8_t>();
  return version >= version_with_digest && version <= current_version ? reader.read<std::uint64_t>()
                                                                      : 0;
}

CommitRecord decode_commit_record(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  const auto version = reader.read<std::uint8_t>();
  if (version < oldest_version || version > current_version) {
    throw InputError(fmt::format("the store has format version {}; this program reads {} to {}",
                                 version, oldest_version, current_version));
  }
  CommitRecord record;
  if (version >= version_with_digest) {
    record.commit_number = reader.read<std::uint64_t>();
    record.digest = reader.read<StateDigest>();
  }
  ByteView certification;
  if (version == current_version) {
    record.expected_digest = reader.read<std::uint64_t>();
    certification = reader.read_bytes(reader.read<std::uint32_t>());
  }
  check_stored_value(reader.is_valid() && parse_field(record.certification, certification) &&
                         parse_field(record.position, reader.read_remaining()),
                     "the commit record");
  return record;
}

}  // namespace cedarline::directory
