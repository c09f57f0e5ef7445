#include "harness/swarm/core_partition.hpp"

#include <utility>

#include <fmt/format.h>

#include "base/result.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::harness {

CorePartition partition_cores(const cpu_set_t& cores, std::uint32_t directory_core_count) {
  if (std::cmp_greater_equal(directory_core_count, CPU_COUNT(&cores))) {
    throw InputError(fmt::format("--directory-cores {} leaves none of the {} cores for the clients",
                                 directory_core_count, CPU_COUNT(&cores)));
  }
  CorePartition partition{.worker_cores = cores};
  for (int core = CPU_SETSIZE - 1; directory_core_count > 0; --core) {
    if (CPU_ISSET(core, &cores)) {
      CPU_CLR(core, &partition.worker_cores);
      CPU_SET(core, &partition.directory_cores);
      --directory_core_count;
    }
  }
  return partition;
}

cpu_set_t get_thread_cores() {
  cpu_set_t cores{};
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) {
    runtime::throw_system_error("cannot read the CPU affinity");
  }
  return cores;
}

void restrict_thread(std::uint32_t directory_core_count, cpu_set_t CorePartition::* part) {
  if (directory_core_count == 0) {
    return;
  }
  const cpu_set_t cores = partition_cores(get_thread_cores(), directory_core_count).*part;
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0) {
    runtime::throw_system_error("cannot set the CPU affinity");
  }
}

}  // namespace cedarline::harness
