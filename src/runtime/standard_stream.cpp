#include "runtime/standard_stream.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>
#include <ctime>
#include <optional>

namespace cedarline::runtime {
namespace {

/// Its default action is to be ignored, so the handler changes nothing else.
constexpr int interrupt_signal = SIGURG;
constexpr timespec interrupt_interval{.tv_nsec = 10'000'000};

/// Interrupts the blocking system calls of the constructing thread. The timer repeats, because its
/// first signal can arrive before the call.
class InterruptTimer {
 public:
  InterruptTimer() {
    struct sigaction action{};
    action.sa_handler = [](int) {};
    sigaction(interrupt_signal, &action, nullptr);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, interrupt_signal);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

    sigevent event{.sigev_signo = interrupt_signal, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    if (timer_t timer{}; timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) {
      timer_ = timer;
      const itimerspec period{interrupt_interval, interrupt_interval};
      timer_settime(timer, 0, &period, nullptr);
    }
  }

  InterruptTimer(const InterruptTimer&) = delete;
  InterruptTimer& operator=(const InterruptTimer&) = delete;

  ~InterruptTimer() {
    if (timer_) {
      const int write_error = errno;
      timer_delete(*timer_);
      errno = write_error;
    }
  }

 private:
  /// Empty at RLIMIT_SIGPENDING.
  std::optional<timer_t> timer_;
};

}  // namespace

ssize_t write_prefix(int descriptor, std::string_view text) {
  const InterruptTimer timer;
  // A writable pipe takes PIPE_BUF bytes without blocking.
  return write(descriptor, text.data(), std::min<std::size_t>(text.size(), PIPE_BUF));
}

}  // namespace cedarline::runtime
