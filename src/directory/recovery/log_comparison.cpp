#include "directory/recovery/log_comparison.hpp"

#include <algorithm>

#include "directory/recovery/formation.hpp"

namespace cedarline::directory::recovery {
namespace {

std::uint64_t get_first_revision(const LogSummary& log) {
  return log.last_revision() + 1 - log.checksums_size();
}

std::uint32_t get_checksum(const LogSummary& log, std::uint64_t revision) {
  return log.checksums(static_cast<int>(revision - get_first_revision(log)));
}

/// Whether `log` reaches `last_revision`, and equals `other` up to it wherever neither is trimmed.
bool contains_entries(const LogSummary& log, const LogSummary& other, std::uint64_t last_revision) {
  if (last_revision > std::min(log.last_revision(), other.last_revision())) {
    return false;
  }
  for (std::uint64_t revision = std::max(get_first_revision(log), get_first_revision(other));
       revision <= last_revision; ++revision) {
    if (get_checksum(log, revision) != get_checksum(other, revision)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool contains_log(const LogSummary& log, const LogSummary& other) {
  return (other.checksums().empty() || get_first_revision(log) <= get_first_revision(other)) &&
         contains_entries(log, other, other.last_revision());
}

LogVerdict compare_logs(const Generation& own_generation, const LogSummary& own,
                        const Generation& source_generation, const LogSummary& source) {
  // An earlier generation was checked when it was replaced, or an operator abandoned it.
  std::uint64_t required_revision =
      own_generation.id() == source_generation.id() ? own.committed_revision() : 0;
  // Two Raft logs are equal up to any entry that they share. Own entries after the last shared one
  // were overwritten by a later leader, so they were never committed.
  for (const LogSummary::TermEnd& own_end : own.term_ends()) {
    const auto own_position = rank_log(own_generation, own_end.term(), own_end.index());
    for (const LogSummary::TermEnd& source_end : source.term_ends()) {
      const auto position = rank_log(source_generation, source_end.term(), source_end.index());
      if (own_position && position && position->term() != 0 &&
          position->history_number() == own_position->history_number() &&
          position->generation_number() == own_position->generation_number() &&
          position->term() == own_position->term()) {
        required_revision =
            std::max(required_revision, position->index() >= own_position->index()
                                            ? own_end.revision()
                                            : std::min(own_end.revision(), source_end.revision()));
      }
    }
  }
  if (contains_entries(source, own, required_revision)) {
    return LogVerdict::contained;
  }
  return source.has_confirmed_revisions() && !own.has_confirmed_revisions()
             ? LogVerdict::own_damaged
             : LogVerdict::source_damaged;
}

}  // namespace cedarline::directory::recovery
