#pragma once

#include <string>

#include "base/result.hpp"
#include "directory/recovery/status.pb.h"
#include "directory/store/certification.pb.h"
#include "directory/store/state_digest.hpp"

namespace cedarline::directory {

/// Each commit of a store writes one under the empty key.
struct CommitRecord {
  recovery::StorePosition position;
  /// Consecutive, unlike revisions.
  std::uint64_t commit_number = 0;
  StateDigest digest;
  /// What the log accounts for: the certified digest plus the changes that later entries have made.
  std::uint64_t expected_digest = 0;
  Certification certification;
};

/// migration::open_store converts such a store.
class OutdatedStoreFormatError : public InputError {
 public:
  using InputError::InputError;
};

std::string encode_commit_record(const CommitRecord& record);

/// Does not throw, so RocksDB may call it. Returns 0 for a format version without one: it replays
/// the WAL before any conversion.
std::uint64_t get_commit_number(std::string_view value);

/// Throws OutdatedStoreFormatError, or InputError for an unknown format version.
CommitRecord decode_commit_record(std::string_view value);

}  // namespace cedarline::directory
