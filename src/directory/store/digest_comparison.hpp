// Replicas compare their state digests through the log. The leader appends a request. Each replica
// answers with a report of its digest at the request's revision.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/bytes.hpp"

namespace cedarline::directory {

/// A log entry that changes no state.
struct DigestEntry {
  /// Of the request that this reports on. A request has 0.
  std::uint64_t request_revision = 0;
  std::uint64_t digest = 0;
  std::uint64_t replica_index = 0;

  bool is_request() const { return request_revision == 0; }
};

Bytes encode_digest_entry(const DigestEntry& entry);
/// Returns nothing for any other log entry.
std::optional<DigestEntry> decode_digest_entry(ByteView data);

enum class DigestVerdict : std::uint8_t {
  undecided,
  /// With this report, a majority has the own digest.
  confirmed,
  /// The report has another digest, which no majority has yet.
  different,
  /// A majority has one other digest, so the own store is wrong.
  outvoted,
};

class DigestComparison {
 public:
  void record_own_digest(std::uint64_t request_revision, std::uint64_t digest);
  /// `majority_size` includes the replicas that are being added. A majority of the first
  /// `committed_count` replicas also confirms, unless that count is below 2. It outvotes no store,
  /// because a disjoint set of `majority_size` replicas could outvote it in the same round.
  DigestVerdict add_report(const DigestEntry& report, std::uint32_t majority_size,
                           std::uint32_t committed_count = 0);
  /// Returns how many replicas have reported the own digest for that request.
  std::uint32_t count_agreeing_reports(std::uint64_t request_revision) const;
  /// Whether that replica has ever reported the own digest.
  bool has_agreed(std::uint64_t replica_index) const {
    return agreeing_indexes_.contains(replica_index);
  }

 private:
  struct Round {
    std::uint64_t own_digest = 0;
    /// By replica index.
    std::map<std::uint64_t, std::uint64_t> reported_digests;
    bool is_confirmed = false;
  };

  /// By request revision.
  std::map<std::uint64_t, Round> rounds_;
  std::set<std::uint64_t> agreeing_indexes_;
};

}  // namespace cedarline::directory
