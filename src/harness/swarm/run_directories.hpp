#pragma once

#include "harness/swarm/run_plan.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {

/// Holds a run's state directory exclusively, and clears what an earlier run left in it and in the
/// output directory, unless the machine rejoins that run.
class RunDirectories {
 public:
  /// Throws InputError if another run uses the state directory. The destructor removes that
  /// directory unless `keeps_state` is set.
  RunDirectories(const RunPlan& plan, bool keeps_state);
  RunDirectories(const RunDirectories&) = delete;
  RunDirectories& operator=(const RunDirectories&) = delete;
  ~RunDirectories();

  /// Call it once the parts have been merged.
  void remove_parts() const;

 private:
  const RunPlan& plan_;
  bool keeps_state_;
  runtime::DirectoryLock lock_;
};

/// Returns the state directory of a run whose disks are below `parent`.
std::filesystem::path get_state_directory(const std::filesystem::path& parent);

}  // namespace cedarline::harness
