// The check that each participant of a formation makes before it gives up its log.
#pragma once

#include <optional>

#include "directory/recovery/log_summary.pb.h"
#include "directory/recovery/status.pb.h"

namespace cedarline::directory::recovery {

enum class LogVerdict : std::uint8_t {
  /// The source holds every entry of the own log that may have been committed, or has trimmed it.
  contained,
  source_damaged,
  own_damaged,
};

/// The source's log ranks at least as high as the own one, so it contains the own one's committed
/// entries unless one of the two is damaged.
LogVerdict compare_logs(const Generation& own_generation, const LogSummary& own,
                        const Generation& source_generation, const LogSummary& source);

/// Whether `log` holds each entry of `other`, and has trimmed none of them.
bool contains_log(const LogSummary& log, const LogSummary& other);

}  // namespace cedarline::directory::recovery
