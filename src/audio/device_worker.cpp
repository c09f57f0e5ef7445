#include "audio/device_worker.hpp"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>

namespace cedarline::audio {
namespace {

using Clock = std::chrono::steady_clock;

/// Bounds the delay that a late thread adds.
constexpr std::size_t queued_frames_max = 10;
constexpr int surplus_exchanges_max = 1s / audio_frame_interval;

}  // namespace

class DeviceWorker::State {
 public:
  State(std::string description, Opener open_device)
      : description_(std::move(description)), open_device_(std::move(open_device)) {}

  void run_transfers() {
    std::unique_lock lock(mutex_);
    while (!has_exited_) {
      changed_.wait(lock, [this] { return should_close_ || !requests_.empty(); });
      if (std::exchange(should_close_, false)) {
        run_operation(lock, [this] { transfer_ = nullptr; });
        reopen_time_ = {};
        has_exited_ = should_exit_;
      } else {
        transfer_frame(lock);
      }
    }
    changed_.notify_all();
  }

  PcmFrame exchange_frame(const PcmFrame& frame) {
    const std::lock_guard lock(mutex_);
    if (operation_start_ && Clock::now() > *operation_start_ + operation_timeout) {
      report_failure(
          fmt::format("{} has not responded for {} ms", description_, operation_timeout / 1ms));
    }
    if (requests_.size() == queued_frames_max) {
      requests_.pop_front();
    }
    requests_.push_back(frame);
    changed_.notify_all();
    // After a stall, the surplus would otherwise delay the speech for the rest of the call.
    surplus_count_ = results_.size() > 1 ? surplus_count_ + 1 : 0;
    if (surplus_count_ > surplus_exchanges_max) {
      results_.pop_front();
    }
    PcmFrame result{};
    if (!results_.empty()) {
      result = results_.front();
      results_.pop_front();
    }
    return result;
  }

  void close_device() {
    const std::lock_guard lock(mutex_);
    request_close();
  }

  /// Returns whether run_transfers has returned.
  bool stop_transfers() {
    std::unique_lock lock(mutex_);
    should_exit_ = true;
    request_close();
    return changed_.wait_for(lock, operation_timeout, [this] { return has_exited_; });
  }

  std::vector<std::string> take_warnings() {
    const std::lock_guard lock(mutex_);
    return std::exchange(warnings_, {});
  }

 private:
  void request_close() {
    should_close_ = true;
    has_failed_ = false;
    requests_.clear();
    results_.clear();
    warnings_.clear();
    changed_.notify_all();
  }

  void transfer_frame(std::unique_lock<std::mutex>& lock) {
    PcmFrame frame = requests_.front();
    requests_.pop_front();
    if (Clock::now() < reopen_time_) {
      return;
    }
    const bool was_open = transfer_ != nullptr;
    std::optional<std::string> error;
    run_operation(lock, [&] {
      try {
        if (!was_open) {
          transfer_ = open_device_();
        }
        transfer_(frame);
      } catch (const std::runtime_error& failure) {
        error = failure.what();
        transfer_ = nullptr;
      }
    });
    if (should_close_) {
      return;  // The result belongs to a call that has ended.
    }
    if (error) {
      report_failure(*error);
      reopen_time_ = Clock::now() + reopen_interval;
      return;
    }
    // Frames that waited for a failed or opening device would delay all later ones.
    if (has_failed_ || !was_open) {
      requests_.clear();
    }
    if (std::exchange(has_failed_, false)) {
      warnings_.push_back(description_ + " works again");
    }
    results_.push_back(frame);
  }

  void run_operation(std::unique_lock<std::mutex>& lock, const std::function<void()>& operation) {
    operation_start_ = Clock::now();
    lock.unlock();
    operation();
    lock.lock();
    operation_start_.reset();
  }

  void report_failure(const std::string& message) {
    if (!std::exchange(has_failed_, true)) {
      warnings_.push_back(message);
    }
  }

  const std::string description_;
  const Opener open_device_;
  /// Only the worker's thread uses these two.
  Transfer transfer_;
  Clock::time_point reopen_time_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<PcmFrame> requests_;
  /// Each exchange removes one, so they never outnumber queued_frames_max by more than one.
  std::deque<PcmFrame> results_;
  std::vector<std::string> warnings_;
  std::optional<Clock::time_point> operation_start_;
  /// Consecutive exchanges that found more than one result.
  int surplus_count_ = 0;
  bool has_failed_ = false;
  bool should_close_ = false;
  bool should_exit_ = false;
  bool has_exited_ = false;
};

DeviceWorker::DeviceWorker(std::string description, Opener open_device)
    : state_(std::make_shared<State>(std::move(description), std::move(open_device))),
      thread_([state = state_] { state->run_transfers(); }) {}

DeviceWorker::~DeviceWorker() {
  if (state_->stop_transfers()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

PcmFrame DeviceWorker::exchange_frame(const PcmFrame& frame) {
  return state_->exchange_frame(frame);
}

void DeviceWorker::close_device() { state_->close_device(); }

std::vector<std::string> DeviceWorker::take_warnings() { return state_->take_warnings(); }

}  // namespace cedarline::audio
