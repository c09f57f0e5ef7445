#pragma once

#include <cstddef>
#include <functional>

namespace cedarline::harness {

using RoundTask = std::function<void(std::size_t task_index, std::size_t thread_index)>;

/// Runs rounds of `task_count` parallel tasks until `finish_round` returns false. `finish_round`
/// runs alone. Task i belongs to thread i % `thread_count`, whose cache and heap hold its state. A
/// thread runs its tasks in index order, and then steals those that have not started. Unlike a
/// barrier, a round waits only for its tasks, not for an idle thread that the kernel has yet to
/// schedule. Rethrows an exception of any thread.
void run_rounds(std::size_t thread_count, std::size_t task_count, const RoundTask& run_task,
                const std::function<bool()>& finish_round);

/// Runs a single round.
void run_tasks(std::size_t thread_count, std::size_t task_count,
               const std::function<void(std::size_t task_index)>& run_task);

}  // namespace cedarline::harness
