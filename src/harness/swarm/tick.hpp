// Waking a process costs more than handling a packet, so a worker's timers fall on ticks, and a
// busy worker reads its sockets only then (journal/results/swarm-cost.md).
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "harness/emulator/link_parameters.hpp"

namespace cedarline::harness {

/// Half of an audio frame's interval at most, and far below the protocols' shortest timeout.
inline constexpr Duration tick_max = 10ms;
inline constexpr Duration tick_min = 4ms;

/// A packet waits up to a tick at its receiver, which the shortest one-way delay should absorb.
inline Duration choose_tick(const LinkParameters& link) {
  return std::clamp(link.rtt_min / 2, tick_min, tick_max);
}

constexpr TimePoint round_down_to_tick(TimePoint time, Duration tick) {
  return time - time.time_since_epoch() % tick;
}

constexpr TimePoint round_up_to_tick(TimePoint time, Duration tick) {
  return time == no_deadline ? time : round_down_to_tick(time + tick - Duration(1), tick);
}

}  // namespace cedarline::harness
