#pragma once

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

/// Returns `base` with the given seed, no expectations, and in place of its events a schedule drawn
/// from the seed that has every kind of fault. It harms at most a minority of disks at a time.
Scenario draw_fault_scenario(const Scenario& base, std::uint64_t seed);

}  // namespace cedarline::harness
