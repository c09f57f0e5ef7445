#include "migration/peer/session_record.hpp"

#include "base/epoch.hpp"
#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::migration {
namespace {

constexpr std::uint8_t converted_version = 5;
/// By format version, from 1: the size of the fields that it has appended to the first.
constexpr std::array<std::size_t, 4> appended_sizes{0, 36, 44, 48};

}  // namespace

std::optional<Bytes> convert_session_record(ByteView record, Random& random) {
  const auto version = wire::Reader(record).read<std::uint8_t>();
  if (version == 0 || version >= converted_version ||
      record.size() <= appended_sizes[version - 1]) {
    return std::nullopt;
  }
  const std::size_t common_size = record.size() - appended_sizes[version - 1];
  // A field that the record lacks reads as 0.
  wire::Reader reader(record.subspan(common_size));
  const crypto::Key key_seed =
      version == 1 ? random.draw_bytes<sizeof(crypto::Key)>() : reader.read<crypto::Key>();
  const auto key_id = reader.read<std::uint32_t>();
  const Epoch epoch = make_epoch(static_cast<std::uint32_t>(reader.read<std::uint64_t>()));
  const auto login_generation = reader.read<std::uint32_t>();
  wire::Writer fields;
  fields.write(key_seed, key_id, epoch, login_generation, std::uint64_t{0});
  Bytes converted = to_bytes(record.first(common_size));
  converted.front() = converted_version;
  converted.insert(converted.end(), fields.get_view().begin(), fields.get_view().end());
  return converted;
}

Bytes add_session_record_header(Bytes record) {
  constexpr std::size_t header_size = sizeof(std::uint64_t) + sizeof(std::uint8_t);
  if (!record.empty() && record.front() == converted_version) {
    ++record.front();
    record.insert(record.begin() + 1, header_size, 0);
  }
  return record;
}

}  // namespace cedarline::migration
