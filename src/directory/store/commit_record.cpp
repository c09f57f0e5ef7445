#include "directory/store/commit_record.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint8_t version_without_digest = 2;
constexpr std::uint8_t current_version = 3;

}  // namespace

std::string encode_commit_record(const recovery::StorePosition& position,
                                 std::uint64_t commit_number, const StateDigest& digest,
                                 std::size_t padding_field_count) {
  wire::Writer header;
  header.write(current_version, commit_number, digest);
  std::string record(as_string_view(header.get_view()));
  for (std::size_t count = 0; count < padding_field_count; ++count) {
    record.append({recovery::StorePosition::kRevisionFieldNumber << 3, 0});
  }
  return record + position.SerializeAsString();
}

std::uint64_t get_commit_number(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  return reader.read<std::uint8_t>() == current_version ? reader.read<std::uint64_t>() : 0;
}

CommitRecord decode_commit_record(std::string_view value) {
  wire::Reader reader(as_byte_view(value));
  CommitRecord record;
  if (const auto version = reader.read<std::uint8_t>(); version == current_version) {
    record.commit_number = reader.read<std::uint64_t>();
    record.digest = reader.read<StateDigest>();
  } else if (version != version_without_digest) {
    throw InputError(fmt::format("the store has format version {}; this program reads {} and {}",
                                 version, version_without_digest, current_version));
  }
  const std::string position(as_string_view(reader.read_remaining()));
  check_stored_value(reader.is_valid() && record.position.ParseFromString(position),
                     "the commit record");
  return record;
}

}  // namespace cedarline::directory
