#include "directory/store/certificate_rules.hpp"

#include <algorithm>
#include <limits>

#include "directory/recovery/quorum.hpp"

namespace cedarline::directory {
namespace {

bool has_certificate(const DigestRound& round, std::uint64_t digest) {
  std::uint32_t report_count = 0;
  std::uint32_t vote_count = 0;
  for (const auto& [index, reported_digest] : round.reported_digests()) {
    if (index < round.replica_count() && reported_digest == digest) {
      ++report_count;
      vote_count += round.voters() >> index & 1U;
    }
  }
  return recovery::Quorum::from_replica_count(round.replica_count()).is_reached_by(vote_count) ||
         (report_count > 0 && report_count == round.replica_count());
}

}  // namespace

void open_round(Certification& certification, std::uint64_t request_revision,
                std::uint64_t own_digest, std::uint32_t replica_count) {
  auto& rounds = *certification.mutable_rounds();
  if (rounds.size() >= open_round_count_max) {
    rounds.erase(rounds.begin());
  }
  DigestRound& round = *rounds.Add();
  round.set_request_revision(request_revision);
  round.set_own_digest(own_digest);
  round.set_replica_count(replica_count);
}

DigestVerdict add_report(Certification& certification, const DigestEntry& report) {
  if (report.request_revision == certification.certified_revision()) {
    return report.digest == certification.certified_digest() ? DigestVerdict::undecided
                                                             : DigestVerdict::different;
  }
  auto& rounds = *certification.mutable_rounds();
  const auto round = std::find_if(rounds.begin(), rounds.end(), [&](const DigestRound& candidate) {
    return candidate.request_revision() == report.request_revision;
  });
  const auto index = static_cast<std::uint32_t>(report.replica_index);
  if (round == rounds.end() || report.replica_index >= std::numeric_limits<std::uint32_t>::digits ||
      !round->mutable_reported_digests()->insert({index, report.digest}).second) {
    return DigestVerdict::undecided;
  }
  const std::uint32_t replica_bit = 1U << index;
  round->set_voters(round->voters() | (report.is_abstention ? 0 : replica_bit));
  if (report.digest != round->own_digest()) {
    certification.set_differing_replicas(certification.differing_replicas() | replica_bit);
    return has_certificate(*round, report.digest) ? DigestVerdict::outvoted
                                                  : DigestVerdict::different;
  }
  certification.set_differing_replicas(certification.differing_replicas() & ~replica_bit);
  if (!has_certificate(*round, report.digest)) {
    return DigestVerdict::undecided;
  }
  certification.set_certified_revision(report.request_revision);
  certification.set_certified_digest(report.digest);
  if (certification.copied_revision() <= report.request_revision) {
    certification.clear_copied_revision();
  }
  rounds.erase(rounds.begin(), round + 1);
  // A store may have diverged after this request, which only a later one shows.
  std::uint32_t later_differences = 0;
  for (const DigestRound& later_round : rounds) {
    for (const auto& [other_index, digest] : later_round.reported_digests()) {
      later_differences |= digest != later_round.own_digest() ? 1U << other_index : 0;
    }
  }
  certification.set_differing_replicas(later_differences);
  return DigestVerdict::certified;
}

bool may_vote(const Certification& certification, std::uint64_t trimmed_revision) {
  return !certification.has_copied_revision() ||
         trimmed_revision >
             std::max(certification.certified_revision(), certification.copied_revision());
}

}  // namespace cedarline::directory
