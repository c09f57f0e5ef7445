// Preloaded by tools/measure_overload.py, this emulates a slow core: before each turn of its event
// loop, a replica's front end sleeps until its CPU time is a given share of the elapsed time. The
// file that CEDARLINE_CORE_SHARE_FILE names holds that share as a double, which may change.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string_view>
#include <thread>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;

/// Unused time is kept this long, so that a late wake-up does not lower the share.
constexpr auto credit_max = std::chrono::milliseconds(20);

/// Returns null unless the calling thread is a front end.
const volatile double* map_core_share() {
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  const char* const path = std::getenv("CEDARLINE_CORE_SHARE_FILE");
  if (std::string_view(thread_name.data()) != "front-end" || path == nullptr) {
    return nullptr;
  }
  void* const mapping =
      mmap(nullptr, sizeof(double), PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
  if (mapping == MAP_FAILED) {
    std::perror(path);
    std::abort();
  }
  return static_cast<const volatile double*>(mapping);
}

void sleep_for_share(double core_share) {
  thread_local Clock::duration last_cpu_time{};
  thread_local Clock::time_point wake_time{};
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const auto cpu_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  wake_time = std::max(wake_time, Clock::now() - credit_max) +
              std::chrono::duration_cast<Clock::duration>(
                  (cpu_time - std::exchange(last_cpu_time, cpu_time)) / core_share);
  if (core_share < 1) {
    std::this_thread::sleep_until(wake_time);
  } else {
    wake_time = {};
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_wait(int descriptor, epoll_event* events, int event_count_max, int timeout) {
  static const auto next = reinterpret_cast<decltype(&epoll_wait)>(dlsym(RTLD_NEXT, "epoll_wait"));
  thread_local const volatile double* const core_share = map_core_share();
  if (core_share != nullptr) {
    sleep_for_share(*core_share);
  }
  return next(descriptor, events, event_count_max, timeout);
}
