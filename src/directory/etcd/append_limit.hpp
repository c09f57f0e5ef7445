#pragma once

#include "directory/etcd/member_client.hpp"

namespace cedarline::directory::etcd {

/// Covers the entries of a digest comparison, which the leader starts every few seconds.
inline constexpr std::size_t small_entry_size_max = 32;

/// etcd counts the pages that a trim has freed only after later writes. So small entries pass
/// log_size_max, or a full log would stay full (journal/bugs/log-stops-after-restart.md).
inline bool has_room_for_entry(std::uint64_t log_size, std::size_t entry_size) {
  return log_size <= log_size_max + (entry_size <= small_entry_size_max ? log_size_max / 2 : 0);
}

}  // namespace cedarline::directory::etcd
