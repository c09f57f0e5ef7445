#pragma once

#include <optional>

#include "harness/swarm/run_plan.hpp"

namespace cedarline::harness {

/// Runs one machine's replicas and workers through every phase, shows the progress on standard
/// error and leaves the parts of the history in the output directory. The replicas' files exist
/// already. Without `warm_up_start`, the warm-up begins as soon as every process is ready. Throws
/// std::runtime_error if a process fails or a signal interrupts the run.
void supervise_run(const RunPlan& plan, const Scenario& scenario, const Layout& layout,
                   std::optional<TimePoint> warm_up_start);

}  // namespace cedarline::harness
