// The keys of the KeyValueStore, and helpers for values that exceed a wire::Writer.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include <fmt/core.h>

#include "base/result.hpp"
#include "directory/core/corrupt_store_error.hpp"
#include "directory/core/storage.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {

/// The first byte of every stored value.
inline constexpr std::uint8_t format_version = 1;

enum class KeyPrefix : std::uint8_t {
  account = 'a',
  takeover_record = 'c',
  deletion = 'd',
  epoch_floor = 'e',
  floor = 'f',
  clock_era = 'g',
  audit_request = 'i',
  login_time = 'l',
  inbox = 'm',
  fence = 'n',
  pool_snapshot = 'p',
  session_record = queue_key_prefix,
  audit_record = 'o',
  network_settings = 's',
  roster = 'r',
  uptime = 'u',
  pending_replacement = 'x',
  service_suspension = 'z',
};

/// A prefix and a big-endian number, so that keys sort as their numbers do.
using StoreKey = ByteArray<1 + sizeof(std::uint64_t)>;

inline StoreKey encode_store_key(KeyPrefix prefix, std::uint64_t number) {
  StoreKey key{static_cast<std::uint8_t>(prefix)};
  const std::uint64_t big_endian = __builtin_bswap64(number);
  std::memcpy(key.data() + 1, &big_endian, sizeof(big_endian));
  return key;
}

inline std::uint64_t get_key_number(ByteView key) {
  return __builtin_bswap64(wire::Reader(key.subspan(1)).read<std::uint64_t>());
}

/// Returns a reader that is past the version. Throws InputError for an unknown version.
inline wire::Reader open_versioned_value(ByteView value, std::string_view description) {
  wire::Reader reader(value);
  if (const auto version = reader.read<std::uint8_t>(); version != format_version) {
    throw InputError(fmt::format("{} has format version {}; this program reads version {}",
                                 description, version, format_version));
  }
  return reader;
}

inline void check_stored_value(bool is_well_formed, std::string_view description) {
  if (!is_well_formed) {
    throw CorruptStoreError(fmt::format("{} in the store is malformed", description));
  }
}

template <typename Range>
void append_elements(Bytes& bytes, const Range& elements) {
  const std::span view(elements);
  const auto* begin = reinterpret_cast<const std::uint8_t*>(view.data());
  bytes.insert(bytes.end(), begin, begin + view.size_bytes());
}

template <wire::FixedLayout... Values>
void append_values(Bytes& bytes, const Values&... values) {
  (append_elements(bytes, std::span(&values, 1)), ...);
}

template <wire::FixedLayout Value>
std::vector<Value> read_elements(wire::Reader& reader, std::size_t count) {
  const ByteView bytes = reader.read_bytes(count * sizeof(Value));
  std::vector<Value> elements(bytes.size() / sizeof(Value));
  if (!bytes.empty()) {
    std::memcpy(elements.data(), bytes.data(), bytes.size());
  }
  return elements;
}

}  // namespace cedarline::directory
