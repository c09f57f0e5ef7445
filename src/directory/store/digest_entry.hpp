// Replicas compare their state digests through the log. One appends a request, and each answers
// with a report of its digest at the request's revision.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace cedarline::directory {

/// A log entry that changes no replicated key.
struct DigestEntry {
  /// Of the request that this reports on. A request has 0.
  std::uint64_t request_revision = 0;
  std::uint64_t digest = 0;
  std::uint64_t replica_index = 0;
  /// In a request: the replicas below this index decide it. It is 0 in logs of version 0.2.
  std::uint8_t replica_count = 0;
  /// In a report: the store is a copy that no certificate covers, so this is no vote.
  bool is_abstention = false;

  bool is_request() const { return request_revision == 0; }
};

Bytes encode_digest_entry(const DigestEntry& entry);
/// Returns nothing for any other log entry.
std::optional<DigestEntry> decode_digest_entry(ByteView data);

}  // namespace cedarline::directory
