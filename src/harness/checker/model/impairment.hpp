#pragma once

#include "harness/history/record.hpp"

namespace cedarline::harness::checker {

/// Returns whether packets that arrive may take longer than the scenario's `link` table says.
inline bool delays_packets(const record::ImpairmentChanged& impairment) {
  return impairment.is_degraded || impairment.cross_traffic_permille || impairment.busy_delay_ms;
}

}  // namespace cedarline::harness::checker
