#include "runtime/poller.hpp"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include "base/check.hpp"
#include "runtime/descriptor_watcher.hpp"

namespace cedarline::runtime {

// The timeout of epoll_wait runs on CLOCK_MONOTONIC, which stops during a suspend, so a deadline
// that passed meanwhile would not fire on resume. A timerfd on CLOCK_BOOTTIME does.
Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
      interrupter_(eventfd(0, EFD_CLOEXEC)) {
  if (!epoll_.is_open() || !timer_.is_open() || !interrupter_.is_open()) {
    throw_system_error("cannot create an event loop");
  }
  // Edge-triggered, so that neither has to be read.
  set_events(timer_.get(), nullptr, 0, EPOLLIN | EPOLLET);
  set_events(interrupter_.get(), nullptr, 0, EPOLLIN | EPOLLET);
}

void Poller::set_events(int descriptor, DescriptorWatcher* watcher, std::uint32_t previous_events,
                        std::uint32_t events) {
  if (events == previous_events) {
    return;
  }
  if (events == 0) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    for (epoll_event& pending : pending_events_) {
      if (pending.data.ptr == watcher) {
        pending.data.ptr = nullptr;
      }
    }
    return;
  }
  epoll_event event{.events = events, .data = {.ptr = watcher}};
  const int operation = previous_events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) {
    throw_system_error("cannot watch descriptor " + std::to_string(descriptor));
  }
}

// A pending expiry is not postponed: most deadlines are, again and again, before they pass.
void Poller::arm_timer(TimePoint deadline) {
  if (deadline >= armed_deadline_ && armed_deadline_ > read_boot_clock()) {
    return;
  }
  armed_deadline_ = deadline;
  if (deadline != no_deadline) {
    const itimerspec setting{.it_value = to_timespec(deadline.time_since_epoch())};
    // libfaketime replaces the libc function, and shifts even a deadline on CLOCK_BOOTTIME.
    CEDARLINE_CHECK(
        syscall(SYS_timerfd_settime, timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }
}

void Poller::wait_for_events(TimePoint deadline) {
  const bool may_block = deadline != TimePoint::min();
  if (may_block) {
    arm_timer(deadline);
  }
  const int event_count =
      epoll_wait(epoll_.get(), events_.data(), event_batch_size_max, may_block ? -1 : 0);
  CEDARLINE_CHECK(event_count >= 0 || errno == EINTR);
  pending_events_ = std::span(events_).first(std::max(event_count, 0));
  has_backlog_ = event_count == event_batch_size_max;
}

void Poller::interrupt_wait() { eventfd_write(interrupter_.get(), 1); }

bool Poller::dispatch_event() {
  if (pending_events_.empty()) {
    return false;
  }
  const epoll_event event = pending_events_.front();
  pending_events_ = pending_events_.subspan(1);
  if (event.data.ptr != nullptr) {
    static_cast<DescriptorWatcher*>(event.data.ptr)->handle_events(event.events);
  }
  return true;
}

}  // namespace cedarline::runtime
