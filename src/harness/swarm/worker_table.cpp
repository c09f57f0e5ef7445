#include "harness/swarm/worker_table.hpp"

#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

namespace cedarline::harness {
namespace {

static_assert(sizeof(RunControl) % alignof(WorkerStatus) == 0);

runtime::Descriptor create_memory_file(std::size_t size) {
  runtime::Descriptor descriptor(memfd_create("cedarline-workers", MFD_CLOEXEC));
  if (!descriptor.is_open() || ftruncate(descriptor.get(), static_cast<off_t>(size)) != 0) {
    runtime::throw_system_error("cannot create the worker table");
  }
  return descriptor;
}

}  // namespace

WorkerTable::WorkerTable(std::size_t worker_count)
    : WorkerTable(create_memory_file(sizeof(RunControl) + worker_count * sizeof(WorkerStatus))) {
  std::construct_at(&get_control());
  std::ranges::uninitialized_default_construct(get_statuses());
}

WorkerTable::WorkerTable(runtime::Descriptor descriptor) : descriptor_(std::move(descriptor)) {
  struct stat status{};
  fstat(descriptor_.get(), &status);
  size_ = status.st_size;
  memory_ = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
  if (memory_ == MAP_FAILED) {
    runtime::throw_system_error("cannot map the worker table");
  }
}

WorkerTable::~WorkerTable() { munmap(memory_, size_); }

std::span<WorkerStatus> WorkerTable::get_statuses() const {
  return {reinterpret_cast<WorkerStatus*>(&get_control() + 1),
          (size_ - sizeof(RunControl)) / sizeof(WorkerStatus)};
}

}  // namespace cedarline::harness
