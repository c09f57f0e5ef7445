// What a replica stores in etcd. Each revision writes one of two keys.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.hpp"

namespace cedarline::directory::etcd {

/// Written by a Put.
inline constexpr const char* entry_key = "log/entry";
/// Written by a Txn that compares its mod_revision.
inline constexpr const char* configuration_key = "log/removal";

struct LogRecord {
  std::uint64_t revision = 0;
  /// The key is entry_key, not configuration_key.
  bool is_entry = true;
  std::string_view value;
};

/// Appends a nonce and a checksum to `entry`. Proposers repeat entries; with the nonce, a value in
/// etcd's database identifies the one WAL record that wrote it.
std::string encode_entry_value(ByteView entry);

/// Turns a value into its entry. Returns false if the checksum is wrong. Also reads the first
/// format, which has no nonce.
bool decode_entry_value(std::string& value);

/// Returns the checksum that an entry's value ends in.
std::uint32_t get_entry_checksum(std::string_view value);

/// A loss marker is an entry of only a history number, two zero bytes and the Unix time. Earlier
/// versions wrote no Unix time, and up to two zero bytes. It means that entries before it may have
/// been lost.
inline constexpr std::size_t loss_marker_time_offset = sizeof(std::uint32_t) + 2;
inline constexpr std::size_t loss_marker_size = loss_marker_time_offset + sizeof(std::int64_t);
constexpr bool is_loss_marker_size(std::size_t entry_size) {
  return entry_size == loss_marker_size ||
         (entry_size >= sizeof(std::uint32_t) && entry_size <= loss_marker_time_offset);
}
std::string encode_loss_marker(std::uint32_t loss_time);
/// Returns nothing for a marker of an earlier version.
std::optional<std::int64_t> find_marker_unix_time(ByteView marker);
bool is_loss_marker(const LogRecord& record);

bool is_record_intact(const LogRecord& record);

}  // namespace cedarline::directory::etcd
