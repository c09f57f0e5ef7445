#pragma once

#include <cstddef>
#include <functional>

namespace cedarline::harness {

using RoundTask = std::function<void(std::size_t task_index, std::size_t thread_index)>;

/// Runs rounds of `task_count` parallel tasks, started in index order, until `finish_round` returns
/// false. `finish_round` runs alone. Unlike a barrier, a round waits only for its tasks, not for an
/// idle thread that the kernel has yet to schedule. Rethrows an exception of any thread.
void run_rounds(std::size_t thread_count, std::size_t task_count, const RoundTask& run_task,
                const std::function<bool()>& finish_round);

}  // namespace cedarline::harness
