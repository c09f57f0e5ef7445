#include "runtime/event_loop.hpp"

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include <absl/container/btree_map.h>

#include "runtime/poller.hpp"
#include "runtime/signal_thread.hpp"

namespace cedarline::runtime {
namespace {

/// A backlog of due timers yields to the sockets this often.
constexpr Duration timer_batch_duration_max = 2ms;

}  // namespace

struct EventLoop::State {
  TimePoint get_next_deadline() const {
    return timers.empty() ? no_deadline : timers.begin()->first.first;
  }

  void wait_for_events(std::optional<Duration> tick) {
    const TimePoint now = read_boot_clock();
    TimePoint deadline = get_next_deadline();
    if (deadline <= now || poller.has_backlog() || !begin_waiting()) {
      deadline = TimePoint::min();
    } else if (tick && deadline <= now + *tick) {
      std::this_thread::sleep_for(deadline - now);
      deadline = TimePoint::min();
    }
    poller.wait_for_events(deadline);
    batch_time = read_boot_clock();
    is_waiting.store(false, std::memory_order_relaxed);
  }

  /// Returns false if a post or a stop is pending. Otherwise the next one interrupts the wait.
  bool begin_waiting() {
    const std::scoped_lock lock(mutex);
    const bool is_idle = posted_callbacks.empty() && !is_stopped;
    is_waiting.store(is_idle, std::memory_order_relaxed);
    return is_idle;
  }

  /// The caller holds `mutex`.
  void interrupt_wait() {
    if (is_waiting.exchange(false, std::memory_order_relaxed)) {
      poller.interrupt_wait();
    }
  }

  void post(std::function<void()> callback) {
    const std::scoped_lock lock(mutex);
    posted_callbacks.push_back(std::move(callback));
    interrupt_wait();
  }

  // Callbacks that these post run in the next iteration, so they cannot starve the sockets.
  void run_posted_callbacks() {
    std::unique_lock lock(mutex);
    for (std::size_t count = posted_callbacks.size(); count > 0 && !is_stopped; --count) {
      std::function<void()> callback = std::move(posted_callbacks.front());
      posted_callbacks.pop_front();
      lock.unlock();
      std::exchange(callback, nullptr)();
      lock.lock();
    }
  }

  // Only timers that were due when the sockets were polled fire, so a reply that arrived before its
  // timeout is handled first.
  void fire_due_timers() {
    const TimePoint end_time = read_boot_clock() + timer_batch_duration_max;
    const std::pair end_key(batch_time, next_sequence);
    while (!timers.empty() && timers.begin()->first < end_key && !is_stopped) {
      const TimePoint now = read_boot_clock();
      if (now > end_time) {
        break;
      }
      Timer& timer = *timers.begin()->second;
      timers.erase(timers.begin());
      timer.deadline_ = no_deadline;
      // A copy, because the callback may destroy its timer.
      std::function(timer.callback_)(now);
    }
  }

  Poller poller;
  absl::btree_map<std::pair<TimePoint, std::uint64_t>, Timer*> timers;
  TimePoint batch_time = read_boot_clock();
  std::uint64_t next_sequence = 0;
  std::mutex mutex;
  std::deque<std::function<void()>> posted_callbacks;
  std::atomic<bool> is_stopped = false;
  std::atomic<bool> is_waiting = false;
  std::optional<SignalThread> signal_thread;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::run(std::optional<Duration> tick) {
  State& state = *state_;
  while (!state.is_stopped) {
    state.wait_for_events(tick);
    while (!state.is_stopped && state.poller.dispatch_event()) {
    }
    state.fire_due_timers();
    state.run_posted_callbacks();
  }
  // The thread that called stop() has left it before the loop can be destroyed.
  const std::scoped_lock lock(state.mutex);
  state.is_stopped = false;
}

void EventLoop::run_for(Duration duration) {
  Timer timer(*this, [this](TimePoint) { stop(); });
  timer.set_deadline(read_boot_clock() + duration);
  run();
}

void EventLoop::stop() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopped = true;
  state_->interrupt_wait();
}

void EventLoop::post(std::function<void()> callback) { state_->post(std::move(callback)); }

void EventLoop::watch_signals(std::initializer_list<int> signal_numbers,
                              const std::function<void(int)>& callback) {
  State& state = *state_;
  SignalThread& thread = state.signal_thread ? *state.signal_thread : state.signal_thread.emplace();
  thread.watch_signals(signal_numbers, [&state, callback](int signal_number) {
    state.post([callback, signal_number] { callback(signal_number); });
  });
}

Poller& EventLoop::get_poller() { return state_->poller; }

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
  }
}

}  // namespace cedarline::runtime
