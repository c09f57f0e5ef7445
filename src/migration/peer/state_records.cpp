#include "migration/peer/state_records.hpp"

#include "wire/codec.hpp"

namespace cedarline::migration {
namespace {

std::uint8_t read_version(ByteView record) { return wire::Reader(record).read<std::uint8_t>(); }

/// Returns `record` with the format `version`, and with the encoded `values` at `offset`.
template <typename... Values>
std::optional<Bytes> insert_fields(ByteView record, std::uint8_t version, std::size_t offset,
                                   const Values&... values) {
  if (offset > record.size()) {
    return std::nullopt;
  }
  wire::Writer writer;
  const ByteView fields = writer.write(values...).get_view();
  Bytes converted = to_bytes(record);
  converted.front() = version;
  converted.insert(converted.begin() + static_cast<std::ptrdiff_t>(offset), fields.begin(),
                   fields.end());
  return converted;
}

}  // namespace

std::optional<Bytes> convert_contact_table(ByteView record) {
  // Format 4 added the epoch floor, the invisibility and the size of the block list. Format 5 added
  // the log position and the number of unconfirmed changes before that size.
  constexpr std::size_t contact_count_end = 41;
  constexpr std::size_t invisibility_end = contact_count_end + 8;
  constexpr std::uint32_t unknown_blocked_count = UINT32_MAX;
  switch (read_version(record)) {
    case 3:
      return insert_fields(record, 5, contact_count_end, ByteArray<16>{}, unknown_blocked_count);
    case 4:
      return insert_fields(record, 5, invisibility_end, ByteArray<8>{});
    default:
      return std::nullopt;
  }
}

std::optional<Bytes> convert_uptime_history(ByteView record) {
  // Format 2 appended the uplink, and format 3 the public address and the verdict.
  constexpr ByteArray<wire::address_size + 1> address_and_verdict{};
  switch (read_version(record)) {
    case 1:
      return insert_fields(record, 3, record.size(), std::uint32_t{0}, address_and_verdict);
    case 2:
      return insert_fields(record, 3, record.size(), address_and_verdict);
    default:
      return std::nullopt;
  }
}

bool lacks_public_address(ByteView uptime_history) {
  return !uptime_history.empty() && uptime_history.front() <= 2;
}

std::optional<Bytes> convert_network_record(ByteView record) {
  // The size of the signed history follows two public keys.
  constexpr std::size_t keys_end = 65;
  return read_version(record) == 1 ? insert_fields(record, 2, keys_end, std::uint16_t{0})
                                   : std::nullopt;
}

}  // namespace cedarline::migration
