#include "directory/disk/pending_read.hpp"

#include <algorithm>
#include <array>

#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// A cache line each, since threads write them concurrently.
struct alignas(64) Slot {
  std::atomic<TimePoint> start_time = no_deadline;
};

/// More than the threads of a replica.
std::array<Slot, 1024> slots;
std::atomic<std::size_t> thread_count = 0;

}  // namespace

PendingRead::PendingRead() {
  thread_local const std::size_t first_index = thread_count++;
  const TimePoint now = runtime::read_boot_clock();
  for (std::size_t offset = 0; offset < slots.size() && start_time_ == nullptr; ++offset) {
    std::atomic<TimePoint>& start_time = slots[(first_index + offset) % slots.size()].start_time;
    if (TimePoint expected = no_deadline; start_time.compare_exchange_strong(expected, now)) {
      start_time_ = &start_time;
    }
  }
}

PendingRead::~PendingRead() {
  if (start_time_ != nullptr) {
    *start_time_ = no_deadline;
  }
}

Duration get_read_wait_duration() {
  const TimePoint now = runtime::read_boot_clock();
  TimePoint oldest_time = now;
  for (const Slot& slot : slots) {
    oldest_time = std::min(oldest_time, slot.start_time.load());
  }
  return now - oldest_time;
}

}  // namespace cedarline::directory
