// Waking a process costs more than handling a packet, so a worker's timers fall on ticks, and a
// shard reads its sockets only then (journal/real-process-harness.md).
#pragma once

#include "base/time.hpp"

namespace cedarline::harness {

using Tick = std::chrono::duration<std::int64_t, std::ratio<4, 1000>>;

constexpr TimePoint round_up_to_tick(TimePoint time) {
  return time == no_deadline ? time : TimePoint(std::chrono::ceil<Tick>(time.time_since_epoch()));
}

}  // namespace cedarline::harness
