#include "directory/etcd/log_record.hpp"

#include <ctime>

#include "crypto/secure_random.hpp"
#include "directory/disk/checksum.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory::etcd {
namespace {

using Nonce = std::uint32_t;
constexpr std::size_t checksum_size = sizeof(std::uint32_t);

/// Returns nothing if the checksum is wrong. An inverted checksum marks the format with a nonce.
std::optional<std::size_t> find_entry_size(std::string_view value) {
  if (value.size() < sizeof(Nonce) + checksum_size) {
    return std::nullopt;
  }
  const std::size_t size = value.size() - checksum_size;
  const std::uint32_t checksum = compute_crc32c(value.substr(0, size));
  if (get_entry_checksum(value) == ~checksum) {
    return size - sizeof(Nonce);
  }
  return get_entry_checksum(value) == checksum ? std::optional(size) : std::nullopt;
}

}  // namespace

std::string encode_entry_value(ByteView entry) {
  std::string value;
  value.reserve(entry.size() + sizeof(Nonce) + checksum_size);
  value += as_string_view(entry);
  thread_local crypto::SecureRandom random;
  const auto nonce = static_cast<Nonce>(random());
  value += as_string_view(wire::Writer().write(nonce).get_view());
  value += as_string_view(wire::Writer().write(~compute_crc32c(value)).get_view());
  return value;
}

bool decode_entry_value(std::string& value) {
  const auto size = find_entry_size(value);
  value.resize(size.value_or(0));
  return size.has_value();
}

std::uint32_t get_entry_checksum(std::string_view value) {
  return wire::Reader(as_byte_view(value).last(std::min(value.size(), checksum_size)))
      .read<std::uint32_t>();
}

std::string encode_loss_marker(std::uint32_t loss_time) {
  const std::int64_t unix_time = std::time(nullptr);
  return encode_entry_value(
      wire::Writer().write(loss_time, std::uint16_t{0}, unix_time).get_view());
}

std::optional<std::int64_t> find_marker_unix_time(ByteView marker) {
  if (marker.size() != loss_marker_size) {
    return std::nullopt;
  }
  return wire::Reader(marker.subspan(loss_marker_time_offset)).read<std::int64_t>();
}

bool is_loss_marker(const LogRecord& record) {
  return record.is_entry &&
         record.value.size() <= loss_marker_size + sizeof(Nonce) + checksum_size &&
         is_loss_marker_size(find_entry_size(record.value).value_or(0));
}

bool is_record_intact(const LogRecord& record) {
  if (record.is_entry) {
    return find_entry_size(record.value).has_value();
  }
  // In the first format, a configuration is a decimal member id without a checksum.
  std::string value(record.value);
  return (!value.empty() && value.find_first_not_of("0123456789") == std::string::npos) ||
         strip_checksum(value);
}

}  // namespace cedarline::directory::etcd
