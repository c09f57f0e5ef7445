#include "runtime/event_loop.hpp"

#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <list>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>

#include "base/check.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/descriptor_watcher.hpp"

namespace cedarline::runtime {
namespace {

/// A backlog of due timers yields to the sockets this often.
constexpr Duration timer_batch_duration_max = 2ms;

void wait_for_signal(asio::signal_set& signals, const std::function<void(int)>& callback) {
  signals.async_wait([&signals, callback](const std::error_code& error, int signal_number) {
    if (!error) {
      wait_for_signal(signals, callback);
      callback(signal_number);
    }
  });
}

}  // namespace

// Asio's timers sleep on CLOCK_MONOTONIC, which stops during a suspend, so a deadline that passed
// meanwhile would not fire on resume. All timers therefore share one timerfd on CLOCK_BOOTTIME.
struct EventLoop::State {
  void arm_timer_descriptor() {
    if (timers.empty() || timers.begin()->first.first >= armed_deadline) {
      return;
    }
    armed_deadline = timers.begin()->first.first;
    const Duration expiry = armed_deadline.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = expiry / 1s, .tv_nsec = (expiry % 1s).count()}};
    // libfaketime replaces the libc function, and shifts even a deadline on CLOCK_BOOTTIME.
    CEDARLINE_CHECK(syscall(SYS_timerfd_settime, timer_descriptor.get(), TFD_TIMER_ABSTIME,
                            &setting, nullptr) == 0);
  }

  void wait_for_timers() {
    timer_watcher->wait_until_readable([this] { fire_due_timers(); });
  }

  void fire_due_timers() {
    std::uint64_t expiration_count = 0;
    std::ignore = read(timer_descriptor.get(), &expiration_count, sizeof(expiration_count));
    // No deadline is earlier, so the callbacks' timers cost one system call, after the batch.
    armed_deadline = TimePoint::min();
    const absl::Cleanup rearm = [this] {
      armed_deadline = no_deadline;
      arm_timer_descriptor();
      wait_for_timers();
    };
    batch_time = read_boot_clock();
    const std::pair end_key(batch_time, next_sequence);
    while (!timers.empty() && timers.begin()->first < end_key) {
      const TimePoint now = read_boot_clock();
      if (now > batch_time + timer_batch_duration_max) {
        break;
      }
      Timer& timer = *timers.begin()->second;
      timers.erase(timers.begin());
      timer.deadline_ = no_deadline;
      // A copy, because the callback may destroy its timer.
      std::function(timer.callback_)(now);
    }
  }

  asio::io_context io_context{1};
  Descriptor timer_descriptor{timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)};
  std::unique_ptr<DescriptorWatcher> timer_watcher;
  absl::btree_map<std::pair<TimePoint, std::uint64_t>, Timer*> timers;
  TimePoint armed_deadline = no_deadline;
  TimePoint batch_time = read_boot_clock();
  std::uint64_t next_sequence = 0;
  std::list<asio::signal_set> signal_sets;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  if (!state_->timer_descriptor.is_open()) {
    throw_system_error("cannot create a timerfd");
  }
  state_->timer_watcher =
      std::make_unique<DescriptorWatcher>(*this, state_->timer_descriptor.get());
  state_->wait_for_timers();
}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  state_->io_context.run();
  state_->io_context.restart();
}

void EventLoop::run_for(Duration duration) {
  Timer timer(*this, [this](TimePoint) { stop(); });
  timer.set_deadline(read_boot_clock() + duration);
  run();
}

void EventLoop::stop() { state_->io_context.stop(); }

void EventLoop::post(std::function<void()> callback) {
  asio::post(state_->io_context, std::move(callback));
}

void EventLoop::watch_signals(std::initializer_list<int> signal_numbers,
                              const std::function<void(int)>& callback) {
  asio::signal_set& signals = state_->signal_sets.emplace_back(state_->io_context);
  for (const int signal_number : signal_numbers) {
    signals.add(signal_number);
    // Asio omits SA_RESTART, without which the blocking calls of any thread could fail with EINTR.
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    action.sa_flags |= SA_RESTART;
    sigaction(signal_number, &action, nullptr);
  }
  wait_for_signal(signals, callback);
}

asio::io_context& EventLoop::get_io_context() { return state_->io_context; }

Timer::Timer(EventLoop& loop, std::function<void(TimePoint)> callback)
    : loop_(loop), callback_(std::move(callback)) {}

Timer::~Timer() { set_deadline(no_deadline); }

void Timer::set_deadline(TimePoint deadline) {
  if (deadline == deadline_) {
    return;
  }
  EventLoop::State& state = *loop_.state_;
  if (deadline_ != no_deadline) {
    state.timers.erase(queue_key_);
  }
  deadline_ = deadline;
  if (deadline != no_deadline) {
    // A past deadline queues behind the timers that are already due, so it cannot starve them.
    queue_key_ = {std::max(deadline, state.batch_time), state.next_sequence++};
    state.timers.emplace(queue_key_, this);
    state.arm_timer_descriptor();
  }
}

}  // namespace cedarline::runtime
