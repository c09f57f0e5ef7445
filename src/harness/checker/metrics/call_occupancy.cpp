#include "harness/checker/metrics/call_occupancy.hpp"

namespace cedarline::harness::checker {

void CallOccupancy::handle_record(const Device& device, const record::CallDialed& dial) {
  open_interval(device, dial.call);
}

void CallOccupancy::handle_record(const Device& device, const record::Ringing& ringing) {
  open_interval(device, ringing.call);
}

void CallOccupancy::handle_record(const Device& device, const record::DialReplied& reply) {
  if (reply.error) {
    close_intervals(device, reply.call);
  }
}

void CallOccupancy::handle_record(const Device& device, const record::CallEnded& ended) {
  close_intervals(device, ended.call);
}

void CallOccupancy::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  close_intervals(device, std::nullopt);
}

void CallOccupancy::open_interval(const Device& device, CallId call) {
  const Duration now = state_.get_time();
  auto& intervals = intervals_[device.index];
  const auto expired = std::ranges::remove_if(
      intervals, [&](const Interval& interval) { return interval.end < now - retention; });
  intervals.erase(expired.begin(), expired.end());
  intervals.push_back({call, now, device.has_process ? infinite_future : now});
}

void CallOccupancy::close_intervals(const Device& device, std::optional<CallId> call) {
  const auto entry = intervals_.find(device.index);
  if (entry == intervals_.end()) {
    return;
  }
  for (Interval& interval : entry->second) {
    if (!call || interval.call == call) {
      interval.end = std::min(interval.end, state_.get_time());
    }
  }
}

bool CallOccupancy::was_busy(const Device& device, Duration start, Duration end) const {
  const auto entry = intervals_.find(device.index);
  return entry != intervals_.end() &&
         std::ranges::any_of(entry->second, [&](const Interval& interval) {
           return interval.start <= end && interval.end >= start;
         });
}

}  // namespace cedarline::harness::checker
