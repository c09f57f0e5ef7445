#pragma once

#include "harness/swarm/run_plan.hpp"
#include "harness/swarm/verification_cache.hpp"
#include "harness/swarm/worker_table.hpp"

namespace cedarline::harness {

/// Runs one shard or standalone host until the run has finished.
void run_worker(const RunPlan& plan, const Workload& workload, const Layout& layout,
                const WorkerTable& table, VerificationCache& verification_cache,
                const WorkerAssignment& assignment);

}  // namespace cedarline::harness
