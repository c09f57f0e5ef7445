#pragma once

#include "directory/supervisor/member_io.hpp"

namespace cedarline::directory {

/// What a replica whose member is stopped knows about its log.
struct LogInspection {
  /// Has only the generation and the fields about the log.
  recovery::Offer offer;
  /// Has no revisions if the offer has no log.
  recovery::LogSummary summary;
  std::optional<recovery::StorePosition> committed_position;
};

/// Whether `error` comes from the disk, and not from a lack of memory, descriptors or space.
bool is_disk_fault(const std::exception& error);
bool is_out_of_space(const std::exception& error);

/// With `reads_log`, verifies the whole log. A fault of the disk yields a damaged log.
LogInspection inspect_log(SupervisorState& state, MemberIo& io, bool reads_log);

}  // namespace cedarline::directory
