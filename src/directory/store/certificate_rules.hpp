// A *certificate* is a set of reports in the log that name one digest for one request: the votes of
// a majority of the replicas, or the reports of all. models/certificates.pml checks these rules.
//
// Invariants:
// - No store commits the report that completes a certificate of another digest. So a store agrees
//   with each certificate up to its revision, including those that have been trimmed.
// - A copy adds no vote to its source's until a certificate covers the revision that was copied.
#pragma once

#include "directory/store/certification.pb.h"
#include "directory/store/digest_entry.hpp"

namespace cedarline::directory {

/// Reports on an older request are ignored.
inline constexpr int open_round_count_max = 16;

enum class DigestVerdict : std::uint8_t {
  undecided,
  /// The report completes a certificate of the own digest.
  certified,
  /// The report has another digest, which has no certificate.
  different,
  /// The report completes a certificate of another digest, so the own store is wrong.
  outvoted,
};

void open_round(Certification& certification, std::uint64_t request_revision,
                std::uint64_t own_digest, std::uint32_t replica_count);
DigestVerdict add_report(Certification& certification, const DigestEntry& report);

/// Whether the store's report is a vote. Once the log has been trimmed past the newest certificate
/// and the copied revision, as at its size limit, no store can contradict a copy, which then votes.
bool may_vote(const Certification& certification, std::uint64_t trimmed_revision);

}  // namespace cedarline::directory
