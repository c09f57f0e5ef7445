// The stored form of an account's observed uptime. It is soft state of each replica.
#pragma once

#include "base/ids.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {

inline StoreKey make_uptime_key(UserId user) {
  return encode_store_key(KeyPrefix::uptime, to_underlying(user));
}

inline Bytes encode_uptime(Duration uptime) {
  Bytes value;
  append_values(value, format_version, static_cast<std::uint32_t>(uptime / 1s));
  return value;
}

inline Duration decode_uptime(ByteView value) {
  return std::chrono::seconds(open_versioned_value(value, "an uptime").read<std::uint32_t>());
}

}  // namespace cedarline::directory
