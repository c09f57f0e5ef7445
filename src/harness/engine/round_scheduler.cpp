#include "harness/engine/round_scheduler.hpp"

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "harness/heap/thread_heap.hpp"

namespace cedarline::harness {
namespace {

class RoundScheduler {
 public:
  RoundScheduler(std::size_t thread_count, std::size_t task_count, const RoundTask& run_task,
                 const std::function<bool()>& finish_round)
      : thread_count_(thread_count),
        task_count_(task_count),
        run_task_(run_task),
        finish_round_(finish_round),
        next_rounds_(task_count) {}

  void run_thread(std::size_t thread_index) {
    BlockCache block_cache;
    for (std::uint32_t round = round_index_; is_running_; round = round_index_) {
      for (std::size_t task_index = thread_index; task_index < task_count_;
           task_index += thread_count_) {
        try_run_task(round, task_index, thread_index);
      }
      for (std::size_t task_index = task_count_; task_index-- > 0;) {
        try_run_task(round, task_index, thread_index);
      }
      round_index_.wait(round);
    }
  }

  void rethrow_failure() const {
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }

 private:
  void try_run_task(std::uint32_t round, std::size_t task_index, std::size_t thread_index) {
    std::atomic<std::uint32_t>& next_round = next_rounds_[task_index];
    if (next_round != round || !next_round.compare_exchange_strong(round, round + 1)) {
      return;
    }
    capture_failure([&] { run_task_(task_index, thread_index); });
    if (++finished_task_count_ == task_count_) {
      start_next_round();
    }
  }

  void capture_failure(const auto& step) {
    try {
      step();
    } catch (...) {
      const std::scoped_lock lock(failure_mutex_);
      failure_ = std::current_exception();
    }
  }

  void start_next_round() {
    bool has_next_round = false;
    capture_failure([&] { has_next_round = !failure_ && finish_round_(); });
    finished_task_count_ = 0;
    is_running_ = has_next_round;
    ++round_index_;
    round_index_.notify_all();
  }

  std::size_t thread_count_;
  std::size_t task_count_;
  const RoundTask& run_task_;
  const std::function<bool()>& finish_round_;
  /// By task: the first round in which no thread has started it.
  std::vector<std::atomic<std::uint32_t>> next_rounds_;
  std::atomic<std::size_t> finished_task_count_ = 0;
  std::atomic<std::uint32_t> round_index_ = 0;
  std::atomic<bool> is_running_ = true;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
};

}  // namespace

void run_rounds(std::size_t thread_count, std::size_t task_count, const RoundTask& run_task,
                const std::function<bool()>& finish_round) {
  RoundScheduler scheduler(thread_count, task_count, run_task, finish_round);
  {
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < thread_count; ++index) {
      threads.emplace_back([&scheduler, index] { scheduler.run_thread(index); });
    }
    scheduler.run_thread(0);
  }
  scheduler.rethrow_failure();
}

void run_tasks(std::size_t thread_count, std::size_t task_count,
               const std::function<void(std::size_t task_index)>& run_task) {
  run_rounds(
      thread_count, task_count,
      [&](std::size_t task_index, std::size_t /*thread_index*/) { run_task(task_index); },
      [] { return false; });
}

}  // namespace cedarline::harness
