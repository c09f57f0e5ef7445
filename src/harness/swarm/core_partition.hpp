#pragma once

#include <sched.h>

#include <cstdint>

namespace cedarline::harness {

struct CorePartition {
  cpu_set_t directory_cores{};
  cpu_set_t worker_cores{};
};

/// Gives the last `directory_core_count` of `cores` to the directory, and the others to the
/// workers. Throws InputError if no core is left for the workers.
CorePartition partition_cores(const cpu_set_t& cores, std::uint32_t directory_core_count);

/// Returns the affinity of the calling thread. Throws std::system_error, as does restrict_thread.
cpu_set_t get_thread_cores();

/// Restricts the calling thread, and the threads and processes that it starts, to `part` of its
/// cores. Does nothing if `directory_core_count` is 0.
void restrict_thread(std::uint32_t directory_core_count, cpu_set_t CorePartition::* part);

}  // namespace cedarline::harness
