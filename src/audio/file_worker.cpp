#include "audio/file_worker.hpp"

#include <condition_variable>
#include <deque>
#include <mutex>

namespace cedarline::audio {

struct FileWorker::State {
  void run_operations() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return should_exit || !operations.empty(); });
      if (operations.empty()) {
        return;
      }
      std::function<void()> operation = std::move(operations.front());
      lock.unlock();
      operation();
      operation = nullptr;
      lock.lock();
      operations.pop_front();
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  /// The running one keeps its entry.
  std::deque<std::function<void()>> operations;
  bool should_exit = false;
};

FileWorker::FileWorker()
    : state_(std::make_shared<State>()), thread_([state = state_] { state->run_operations(); }) {}

FileWorker::~FileWorker() {
  std::unique_lock lock(state_->mutex);
  state_->should_exit = true;
  state_->changed.notify_all();
  const bool is_finished =
      state_->changed.wait_for(lock, exit_timeout, [this] { return state_->operations.empty(); });
  lock.unlock();
  if (is_finished) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void FileWorker::post_operation(std::function<void()> operation, bool is_final) {
  const std::lock_guard lock(state_->mutex);
  if (is_final || state_->operations.size() < open_operation_count_max) {
    state_->operations.push_back(std::move(operation));
    state_->changed.notify_all();
  }
}

std::size_t FileWorker::count_open_operations() const {
  const std::lock_guard lock(state_->mutex);
  return state_->operations.size();
}

}  // namespace cedarline::audio
