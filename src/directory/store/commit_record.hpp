#pragma once

#include <optional>
#include <string>

#include "directory/recovery/status.pb.h"
#include "directory/store/certification.pb.h"
#include "directory/store/state_digest.hpp"

namespace cedarline::directory {

/// Each commit of a store writes one under the empty key.
struct CommitRecord {
  recovery::StorePosition position;
  /// Consecutive, unlike revisions. It is 0 in format version 2.
  std::uint64_t commit_number = 0;
  /// Absent in format version 2.
  std::optional<StateDigest> digest;
  /// What the log accounts for: the certified digest plus the changes that later entries have made.
  /// Absent before format version 4.
  std::optional<std::uint64_t> expected_digest;
  Certification certification;
};

/// `record` has both digests.
std::string encode_commit_record(const CommitRecord& record);

/// Does not throw, so RocksDB may call it. Returns 0 for a format version without one.
std::uint64_t get_commit_number(std::string_view value);

/// Throws InputError for an unknown format version.
CommitRecord decode_commit_record(std::string_view value);

}  // namespace cedarline::directory
