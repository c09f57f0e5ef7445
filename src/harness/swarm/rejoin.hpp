#pragma once

#include "harness/swarm/run_plan.hpp"

namespace cedarline::harness {

/// Returns how many supervisors have written to the plan's output directory. Throws InputError if
/// none has.
std::uint32_t count_earlier_supervisors(RunPlan plan);

/// Completes the history and the host states of a machine whose processes all died: each device
/// that was running stops at the machine's last input.
void record_power_loss(const RunPlan& plan);

}  // namespace cedarline::harness
