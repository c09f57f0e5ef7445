#include "directory/store/commit_record.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint8_t oldest_version = 2;
constexpr std::uint8_t version_with_commit_number = 3;
constexpr std::uint8_t current_version = 4;

bool parse_field(google::protobuf::MessageLite& message, ByteView bytes) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace

std::string encode_commit_record(const CommitRecord& record) {
  const std::string certification = record.certification.SerializeAsString();
  wire::Writer header;
  header.write(current_version, record.commit_number, record.digest, record.expected_digest,
               static_cast<std::uint32_t>(certification.size()));
  return std::string(as_string_view(header.get_view())) + certification +
         record.position.SerializeAsString();
}

std::uint64_t get_commit_number(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  const auto version = reader.read<std::uint8_t>();
  return version >= version_with_commit_number && version <= current_version
             ? reader.read<std::uint64_t>()
             : 0;
}

CommitRecord decode_commit_record(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  const auto version = reader.read<std::uint8_t>();
  if (version < oldest_version || version > current_version) {
    throw InputError(fmt::format("the store has format version {}; this program reads {} to {}",
                                 version, oldest_version, current_version));
  }
  if (version != current_version) {
    throw OutdatedStoreFormatError(fmt::format("the store has format version {}", version));
  }
  CommitRecord record{.commit_number = reader.read<std::uint64_t>(),
                      .digest = reader.read<StateDigest>(),
                      .expected_digest = reader.read<std::uint64_t>()};
  const ByteView certification = reader.read_bytes(reader.read<std::uint32_t>());
  check_stored_value(reader.is_valid() && parse_field(record.certification, certification) &&
                         parse_field(record.position, reader.read_remaining()),
                     "the commit record");
  return record;
}

}  // namespace cedarline::directory
