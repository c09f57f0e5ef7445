#include "directory/supervisor/log_inspection.hpp"

#include "directory/disk/media_error.hpp"
#include "directory/recovery/formation.hpp"

namespace cedarline::directory {
namespace {

/// A seed may end this far behind its last ancestor: etcd's empty revision, and a loss marker.
constexpr std::uint64_t seed_excess_max = 2;

void describe_log(recovery::LogSummary summary, LogInspection& inspection) {
  recovery::Offer& offer = inspection.offer;
  const recovery::Generation& generation = offer.generation();
  const recovery::LogSummary::TermEnd& last = *summary.term_ends().rbegin();
  const auto position = recovery::rank_log(generation, last.term(), last.index());
  if (!position) {
    return;
  }
  const std::uint64_t base = generation.revision_base();
  *offer.mutable_log() = *position;
  offer.set_last_revision(base + summary.last_revision());
  if (const std::uint64_t trimmed_revision = summary.last_revision() - summary.checksums_size();
      trimmed_revision > etcd::empty_revision) {
    offer.set_trimmed_revision(base + trimmed_revision);
  }
  // etcd takes a seed for committed, although a later formation may drop its last entries.
  const std::uint64_t committed_revision = base + summary.committed_revision();
  if (recovery::has_had_leader(generation, *position) && !generation.ancestors().empty() &&
      committed_revision > generation.ancestors().rbegin()->revision() + seed_excess_max) {
    inspection.committed_position = recovery::make_position(generation, committed_revision);
  }
  inspection.summary = std::move(summary);
}

/// Reading needs no space, so these errors mean that data_dir or its device is not what it was.
bool is_unreadable(const std::exception& error) {
  return is_disk_fault(error) ||
         mentions_error(error.what(), {EACCES, ENOTDIR, EISDIR, ENXIO, ENODEV, ESTALE, ENOTCONN});
}

}  // namespace

bool is_disk_fault(const std::exception& error) {
  return dynamic_cast<const etcd::DamagedLogError*>(&error) != nullptr ||
         is_media_error(error.what());
}

bool is_out_of_space(const std::exception& error) {
  return mentions_error(error.what(), {ENOSPC, EDQUOT});
}

LogInspection inspect_log(SupervisorState& state, MemberIo& io, bool reads_log) {
  LogInspection inspection;
  try {
    const auto generation = io.read_log_generation();
    if (!generation) {
      return inspection;
    }
    *inspection.offer.mutable_generation() = *generation;
    if (recovery::is_foreign(generation->network_id(), state.network_id)) {
      inspection.committed_position = recovery::make_position(*generation, 0);
      // The key file may be the foreign one, and nothing shows that this generation has had a
      // leader.
      inspection.committed_position->clear_generation_number();
    } else if (auto summary = reads_log ? io.read_log_summary() : std::nullopt) {
      describe_log(std::move(*summary), inspection);
    }
  } catch (const std::runtime_error& error) {
    if (!is_unreadable(error)) {
      throw;
    }
    state.report_log_damage(error.what());
    inspection.offer.set_is_log_damaged(true);
  }
  return inspection;
}

}  // namespace cedarline::directory
