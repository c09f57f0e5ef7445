#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <span>

#include "harness/workload/host_state.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::harness {

/// Written by the supervisor.
struct alignas(8) RunControl {
  std::atomic<TimePoint> warm_up_start = no_deadline;
  /// Workers begin the drain on their own clock, and the read-back when they see it here.
  std::atomic<Phase> phase = Phase::warm_up;
  std::uint32_t worker_count = 0;
  /// The one field that the launcher writes.
  std::atomic<bool> is_launcher_ready = false;
};

/// Written by one worker, and then by the process that replaces it.
struct alignas(8) WorkerStatus {
  /// The process is about to kill itself, and its HostState is final.
  std::atomic<bool> is_restarting = false;
  /// The phase to which `has_open_work` refers.
  std::atomic<Phase> phase = Phase::warm_up;
  std::atomic<bool> has_open_work = false;
  std::atomic<std::uint32_t> running_count = 0;
  std::atomic<std::uint32_t> attached_count = 0;
  std::atomic<std::uint32_t> supernode_count = 0;
};

/// Written by the host's worker before it kills itself and, on many machines, after each input.
struct HostSlot {
  HostState state;
  /// As in Record::time.
  Duration last_input_time = Duration::min();
};

static_assert(std::atomic<TimePoint>::is_always_lock_free);

/// Memory that a supervisor shares with its workers. It survives a worker's SIGKILL.
class WorkerTable {
 public:
  /// Creates a table, in `file` if that is given. If the file exists, its host slots are kept. Both
  /// constructors throw std::system_error.
  WorkerTable(std::uint32_t worker_count, std::uint32_t host_count,
              const std::optional<std::filesystem::path>& file);
  /// Maps the table that another process created.
  explicit WorkerTable(runtime::Descriptor descriptor);
  WorkerTable(const WorkerTable&) = delete;
  WorkerTable& operator=(const WorkerTable&) = delete;
  ~WorkerTable();

  int get_descriptor() const { return descriptor_.get(); }
  RunControl& get_control() const { return *static_cast<RunControl*>(memory_); }
  std::span<WorkerStatus> get_statuses() const;
  /// Indexed by Layout::get_local_index.
  std::span<HostSlot> get_host_slots() const;

 private:
  void map_file();

  runtime::Descriptor descriptor_;
  std::size_t size_ = 0;
  void* memory_ = nullptr;
};

}  // namespace cedarline::harness
