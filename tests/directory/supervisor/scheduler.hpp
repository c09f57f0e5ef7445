#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace cedarline::directory::simulation {

/// Runs blocking code in simulated time. Each task is a fiber that runs until it sleeps, so a run
/// is deterministic. A task must not sleep in a catch block: fibers share the exception state.
class Scheduler {
 public:
  /// The tasks of a group are paused and killed together, like the threads of a process.
  using GroupId = std::uint32_t;
  using Predicate = std::function<bool()>;

  Scheduler();
  ~Scheduler();

  TimePoint get_time() const { return now_; }
  std::optional<GroupId> get_current_group() const;
  void start_task(GroupId group, std::function<void()> function);

  // Only a task calls these.

  void sleep_for(Duration duration);
  /// Polls `predicate`. Returns false after `timeout`.
  bool wait_until(const Predicate& predicate, Duration timeout);

  // No task calls these.

  /// Evaluates `predicate` whenever a task has run. Returns false after `timeout`.
  bool run_until(const Predicate& predicate, Duration timeout);
  void pause_group(GroupId group);
  void resume_group(GroupId group);
  bool is_paused(GroupId group) const { return paused_tasks_.contains(group); }
  /// Unwinds the stacks of the group's tasks.
  void kill_group(GroupId group);

 private:
  struct Context;
  struct Task;

  static void run_fiber(Scheduler* scheduler);
  void run_task(std::unique_ptr<Task> task);

  TimePoint now_;
  std::unique_ptr<Context> main_context_;
  Task* current_task_ = nullptr;
  std::multimap<TimePoint, std::unique_ptr<Task>> sleeping_tasks_;
  std::map<GroupId, std::vector<std::unique_ptr<Task>>> paused_tasks_;
  std::vector<std::unique_ptr<Task>> idle_tasks_;
};

}  // namespace cedarline::directory::simulation
