#include "directory/store/digest_entry.hpp"

#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

/// In place of the format version with which a batch of commands starts.
constexpr std::uint8_t digest_entry_tag = 0xFF;

}  // namespace

Bytes encode_digest_entry(const DigestEntry& entry) {
  return to_bytes(wire::Writer()
                      .write(digest_entry_tag, entry.request_revision, entry.digest,
                             entry.replica_index, entry.replica_count,
                             static_cast<std::uint8_t>(entry.is_abstention))
                      .get_view());
}

std::optional<DigestEntry> decode_digest_entry(ByteView data) {
  wire::Reader reader(data);
  const auto tag = reader.read<std::uint8_t>();
  DigestEntry entry{.request_revision = reader.read<std::uint64_t>(),
                    .digest = reader.read<std::uint64_t>(),
                    .replica_index = reader.read<std::uint64_t>()};
  // A log of version 0.2 lacks these fields.
  if (reader.get_remaining_size() > 0) {
    entry.replica_count = reader.read<std::uint8_t>();
    entry.is_abstention = reader.read<std::uint8_t>() != 0;
  }
  return tag == digest_entry_tag && reader.is_complete() ? std::optional(entry) : std::nullopt;
}

}  // namespace cedarline::directory
