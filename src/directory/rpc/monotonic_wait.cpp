// gRPC's timer threads sleep through Abseil, which gives the kernel an
// absolute wall-clock deadline. After the wall clock steps back an hour, no RPC would time out and
// no channel reconnect for an hour. This file replaces that wait, at Abseil's extension point for
// it, by one with a relative timeout.
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>

#include <absl/base/config.h>
#include <absl/synchronization/internal/per_thread_sem.h>
#include <absl/synchronization/internal/waiter.h>
#include <absl/time/clock.h>

namespace {

namespace synchronization = absl::synchronization_internal;

// In this mode a Waiter is the semaphore's count, which Abseil increments before a FUTEX_WAKE.
static_assert(ABSL_WAITER_MODE == ABSL_WAITER_MODE_FUTEX);
using SemaphoreCount = std::atomic<std::int32_t>;
static_assert(sizeof(synchronization::Waiter) == sizeof(SemaphoreCount));

/// The deadline is from either wall clock, and absl::Now follows a step only within seconds.
absl::Duration get_remaining_time(synchronization::KernelTimeout timeout) {
  return absl::TimeFromTimespec(timeout.MakeAbsTimespec()) -
         std::max(absl::Now(), absl::FromChrono(std::chrono::system_clock::now()));
}

}  // namespace

/// CMakeLists.txt names this symbol so that the file is linked.
extern "C" void cedarline_link_monotonic_wait() {}

/// Returns false if the deadline `t` passes before the thread's semaphore is posted.
extern "C" bool ABSL_INTERNAL_C_SYMBOL(AbslInternalPerThreadSemWait)(
    synchronization::KernelTimeout t) {
  auto& count = *reinterpret_cast<SemaphoreCount*>(
      synchronization::Waiter::GetWaiter(synchronization::GetOrCreateCurrentThreadIdentity()));
  const auto start_time = std::chrono::steady_clock::now();
  const absl::Duration duration =
      t.has_timeout() ? get_remaining_time(t) : absl::InfiniteDuration();
  while (count.load() == 0) {
    const absl::Duration remaining =
        duration - absl::FromChrono(std::chrono::steady_clock::now() - start_time);
    if (remaining <= absl::ZeroDuration()) {
      return false;
    }
    const timespec relative_timeout = absl::ToTimespec(remaining);
    syscall(SYS_futex, &count, FUTEX_WAIT_PRIVATE, 0,
            t.has_timeout() ? &relative_timeout : nullptr);
  }
  // Only this thread decrements.
  --count;
  return true;
}
