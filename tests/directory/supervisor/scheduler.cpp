#include "directory/supervisor/scheduler.hpp"

#include <sanitizer/asan_interface.h>
#include <ucontext.h>

#include <array>

namespace cedarline::directory::simulation {
namespace {

constexpr std::size_t fiber_stack_size = std::size_t{256} * 1024;
constexpr Duration predicate_poll_interval = 10ms;

/// Not a std::exception, so that the code under test does not catch it.
struct TaskKilled {};

}  // namespace

struct Scheduler::Context {
  void switch_to(Context& target) {
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_start_switch_fiber(&fake_stack, target.stack_bottom, target.stack_size);
#endif
    swapcontext(&registers, &target.registers);
    finish_switch_from(target);
  }

  void finish_switch_from([[maybe_unused]] Context& previous) const {
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_finish_switch_fiber(fake_stack, &previous.stack_bottom, &previous.stack_size);
#endif
  }

  ucontext_t registers{};
  const void* stack_bottom = nullptr;
  std::size_t stack_size = fiber_stack_size;
  void* fake_stack = nullptr;
};

struct Scheduler::Task {
  Context context;
  GroupId group = 0;
  /// Empty once it has returned. The fiber is then reused.
  std::function<void()> function;
  TimePoint wake_time;
  /// The scheduler polls it, which saves most context switches.
  const Predicate* wake_condition = nullptr;
  TimePoint wait_deadline;
  bool is_killed = false;
  std::array<char, fiber_stack_size> stack;
};

Scheduler::Scheduler() : main_context_(std::make_unique<Context>()) {}

Scheduler::~Scheduler() = default;

std::optional<Scheduler::GroupId> Scheduler::get_current_group() const {
  return current_task_ != nullptr ? std::optional(current_task_->group) : std::nullopt;
}

void Scheduler::start_task(GroupId group, std::function<void()> function) {
  if (idle_tasks_.empty()) {
    Task& task = *idle_tasks_.emplace_back(std::make_unique_for_overwrite<Task>());
    ucontext_t& registers = task.context.registers;
    getcontext(&registers);
    task.context.stack_bottom = registers.uc_stack.ss_sp = task.stack.data();
    registers.uc_stack.ss_size = task.stack.size();
    // glibc passes pointer arguments intact on 64-bit platforms.
    makecontext(&registers, reinterpret_cast<void (*)()>(&run_fiber), 1, this);
  }
  std::unique_ptr<Task> task = std::move(idle_tasks_.back());
  idle_tasks_.pop_back();
  task->group = group;
  task->function = std::move(function);
  task->is_killed = false;
  sleeping_tasks_.emplace(now_, std::move(task));
}

void Scheduler::run_fiber(Scheduler* scheduler) {
  Task& task = *scheduler->current_task_;
  task.context.finish_switch_from(*scheduler->main_context_);
  while (true) {
    try {
      if (!task.is_killed) {
        task.function();
      }
      task.function = nullptr;
    } catch (const TaskKilled&) {
      task.function = nullptr;
    }
    task.context.switch_to(*scheduler->main_context_);
  }
}

void Scheduler::run_task(std::unique_ptr<Task> task) {
  task->wake_condition = nullptr;
  current_task_ = task.get();
  main_context_->switch_to(task->context);
  current_task_ = nullptr;
  if (task->function) {
    const TimePoint wake_time = task->wake_time;
    sleeping_tasks_.emplace(wake_time, std::move(task));
  } else {
    idle_tasks_.push_back(std::move(task));
  }
}

void Scheduler::sleep_for(Duration duration) {
  Task& task = *current_task_;
  task.wake_time = now_ + duration;
  task.context.switch_to(*main_context_);
  if (task.is_killed) {
    throw TaskKilled();
  }
}

bool Scheduler::wait_until(const Predicate& predicate, Duration timeout) {
  if (!predicate() && timeout > 0s) {
    current_task_->wake_condition = &predicate;
    current_task_->wait_deadline = now_ + timeout;
    sleep_for(std::min(predicate_poll_interval, timeout));
  }
  return predicate();
}

bool Scheduler::run_until(const Predicate& predicate, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!predicate()) {
    if (sleeping_tasks_.empty() || sleeping_tasks_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    auto node = sleeping_tasks_.extract(sleeping_tasks_.begin());
    now_ = node.key();
    if (const Task& task = *node.mapped(); is_paused(task.group)) {
      paused_tasks_[task.group].push_back(std::move(node.mapped()));
    } else if (task.wake_condition != nullptr && now_ < task.wait_deadline &&
               !(*task.wake_condition)()) {
      node.key() = std::min(now_ + predicate_poll_interval, task.wait_deadline);
      sleeping_tasks_.insert(std::move(node));
    } else {
      run_task(std::move(node.mapped()));
    }
  }
  return true;
}

void Scheduler::pause_group(GroupId group) { paused_tasks_.try_emplace(group); }

void Scheduler::resume_group(GroupId group) {
  for (auto& task : paused_tasks_[group]) {
    sleeping_tasks_.emplace(now_, std::move(task));
  }
  paused_tasks_.erase(group);
}

void Scheduler::kill_group(GroupId group) {
  resume_group(group);
  for (auto entry = sleeping_tasks_.begin(); entry != sleeping_tasks_.end();) {
    if (const auto current = entry++; current->second->group == group) {
      current->second->is_killed = true;
      run_task(std::move(sleeping_tasks_.extract(current).mapped()));
    }
  }
}

}  // namespace cedarline::directory::simulation
