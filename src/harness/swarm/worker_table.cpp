#include "harness/swarm/worker_table.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

namespace cedarline::harness {

static_assert(sizeof(RunControl) % alignof(WorkerStatus) == 0);
static_assert(sizeof(WorkerStatus) % alignof(HostSlot) == 0);

WorkerTable::WorkerTable(std::uint32_t worker_count, std::uint32_t host_count,
                         const std::optional<std::filesystem::path>& file) {
  const bool keeps_host_slots = file && std::filesystem::exists(*file);
  descriptor_ = runtime::Descriptor(file ? open(file->c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)
                                         : memfd_create("cedarline-workers", MFD_CLOEXEC));
  const std::size_t size =
      sizeof(RunControl) + worker_count * sizeof(WorkerStatus) + host_count * sizeof(HostSlot);
  if (!descriptor_.is_open() || ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) {
    runtime::throw_system_error("cannot create the worker table");
  }
  map_file();
  std::construct_at(&get_control())->worker_count = worker_count;
  std::ranges::uninitialized_default_construct(get_statuses());
  if (!keeps_host_slots) {
    std::ranges::uninitialized_default_construct(get_host_slots());
  }
}

WorkerTable::WorkerTable(runtime::Descriptor descriptor) : descriptor_(std::move(descriptor)) {
  map_file();
}

void WorkerTable::map_file() {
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
  return {reinterpret_cast<WorkerStatus*>(&get_control() + 1), get_control().worker_count};
}

std::span<HostSlot> WorkerTable::get_host_slots() const {
  const std::size_t offset = sizeof(RunControl) + get_statuses().size_bytes();
  return {reinterpret_cast<HostSlot*>(static_cast<std::byte*>(memory_) + offset),
          (size_ - offset) / sizeof(HostSlot)};
}

}  // namespace cedarline::harness
