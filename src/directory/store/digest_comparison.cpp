#include "directory/store/digest_comparison.hpp"

#include <algorithm>
#include <utility>

#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

/// In place of the format version with which a batch of commands starts.
constexpr std::uint8_t digest_entry_tag = 0xFF;
constexpr std::size_t round_count_max = 8;

}  // namespace

Bytes encode_digest_entry(const DigestEntry& entry) {
  return to_bytes(wire::Writer().write(digest_entry_tag, entry).get_view());
}

std::optional<DigestEntry> decode_digest_entry(ByteView data) {
  wire::Reader reader(data);
  const auto tag = reader.read<std::uint8_t>();
  const auto entry = reader.read<DigestEntry>();
  return tag == digest_entry_tag && reader.is_complete() ? std::optional(entry) : std::nullopt;
}

void DigestComparison::record_own_digest(std::uint64_t request_revision, std::uint64_t digest) {
  rounds_[request_revision].own_digest = digest;
  if (rounds_.size() > round_count_max) {
    rounds_.erase(rounds_.begin());
  }
}

std::uint32_t DigestComparison::count_agreeing_reports(std::uint64_t request_revision) const {
  const auto match = rounds_.find(request_revision);
  if (match == rounds_.end()) {
    return 0;
  }
  const Round& round = match->second;
  return std::ranges::count_if(round.reported_digests,
                               [&](const auto& pair) { return pair.second == round.own_digest; });
}

DigestVerdict DigestComparison::add_report(const DigestEntry& report, std::uint32_t majority_size,
                                           std::uint32_t committed_count) {
  const auto match = rounds_.find(report.request_revision);
  if (match == rounds_.end() ||
      !match->second.reported_digests.emplace(report.replica_index, report.digest).second) {
    return DigestVerdict::undecided;
  }
  Round& round = match->second;
  const auto equal_count = std::ranges::count_if(
      round.reported_digests, [&](const auto& pair) { return pair.second == report.digest; });
  if (report.digest == round.own_digest) {
    agreeing_indexes_.insert(report.replica_index);
    const auto committed_equal_count =
        std::ranges::count_if(round.reported_digests, [&](const auto& pair) {
          return pair.first < committed_count && pair.second == report.digest;
        });
    const bool has_majority = equal_count >= majority_size ||
                              (committed_count > 1 && committed_equal_count > committed_count / 2);
    return has_majority && !std::exchange(round.is_confirmed, true) ? DigestVerdict::confirmed
                                                                    : DigestVerdict::undecided;
  }
  return equal_count >= majority_size ? DigestVerdict::outvoted : DigestVerdict::different;
}

}  // namespace cedarline::directory
