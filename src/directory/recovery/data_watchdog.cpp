#include "directory/recovery/data_watchdog.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {

std::optional<std::string> DataWatchdog::find_stop_reason(TimePoint now, const ClusterView& view) {
  const MemberStatus& own = view.get_own_status().member();
  if (const auto index = find_superseding_replica(view, own.generation())) {
    return fmt::format("replica {} has newer data than this generation", *index);
  }
  // A participant that does not answer may return with a store.
  const ReplicaSet participants(own.generation().configuration().participants());
  const bool lacks_store = own.has_leader() &&
                           (participants & ~view.get_reachable_replicas()).none() &&
                           !has_store_for_log(view, own);
  store_deadline_ = lacks_store ? std::min(store_deadline_, now + store_wait_timeout) : no_deadline;
  if (now >= store_deadline_) {
    return "no replica has a store that can follow the log";
  }
  return std::nullopt;
}

}  // namespace cedarline::directory::recovery
