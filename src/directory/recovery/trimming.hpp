#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// Up to this size the log is kept for a replica that is catching up or downloading a checkpoint.
inline constexpr std::uint64_t catch_up_log_size_max = std::uint64_t{2} << 30;
/// From this size on, a trim waits only for a majority of the stores, verified or not.
inline constexpr std::uint64_t unverified_log_size_max = std::uint64_t{3} << 30;

/// Returns the revision up to which the own member's log may be discarded, or 0. The log is kept
/// for absent replicas while it is smaller than `retention_size` bytes, up to a number of entries.
/// That size is catch_up_log_size_max while a store lacks confirmation or is disputed, and always
/// for the entries after the newest certificate. At catch_up_log_size_max, each call gives up only
/// the replica that is furthest behind.
std::uint64_t choose_trim_revision(const ClusterView& view, std::uint32_t voter_count,
                                   std::uint64_t retention_size);

/// Whether a running log can no longer continue a store at `revision`.
bool is_trimmed_past(const ClusterView& view, std::uint64_t revision);

}  // namespace cedarline::directory::recovery
