#pragma once

#include <optional>
#include <string>

#include "directory/recovery/status.pb.h"
#include "directory/store/state_digest.hpp"

namespace cedarline::directory {

/// Each commit of a store writes one under the empty key.
struct CommitRecord {
  recovery::StorePosition position;
  /// Consecutive, unlike revisions. It is 0 in format version 2.
  std::uint64_t commit_number = 0;
  /// Absent in format version 2.
  std::optional<StateDigest> digest;
};

/// The padding precedes the position, and sets its revision to 0 `padding_field_count` times, with
/// two bytes each. Every version's parser discards that, whereas it would keep an unknown field.
std::string encode_commit_record(const recovery::StorePosition& position,
                                 std::uint64_t commit_number, const StateDigest& digest,
                                 std::size_t padding_field_count = 0);

/// Does not throw, so RocksDB may call it. Returns 0 for any format version but the current one.
std::uint64_t get_commit_number(std::string_view value);

/// Throws InputError for an unknown format version.
CommitRecord decode_commit_record(std::string_view value);

}  // namespace cedarline::directory
