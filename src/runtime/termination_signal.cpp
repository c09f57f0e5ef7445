#include "runtime/termination_signal.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

namespace cedarline::runtime {
namespace {

std::atomic<int> signal_event_descriptor = -1;

void set_handler(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

bool wait_for_event(pollfd request, Duration timeout) {
  const auto timeout_ms = std::clamp<std::int64_t>(to_milliseconds(timeout).count(), 0, INT32_MAX);
  return TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout_ms))) > 0;
}

bool wait_for_event_or_signal(const pollfd& request, int signal_descriptor) {
  std::array requests{pollfd{.fd = signal_descriptor, .events = POLLIN}, request};
  return TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), -1)) > 0 &&
         requests[1].revents != 0;
}

}  // namespace

TerminationSignal::TerminationSignal() : event_descriptor_(eventfd(0, EFD_CLOEXEC)) {
  if (!event_descriptor_.is_open()) {
    throw_system_error("cannot create an eventfd");
  }
  signal_event_descriptor = event_descriptor_.get();
  set_handler([](int) { eventfd_write(signal_event_descriptor, 1); });
}

// The program is already exiting, and a late signal should not change its status.
TerminationSignal::~TerminationSignal() {
  set_handler([](int) {});
  signal_event_descriptor = -1;
}

bool TerminationSignal::wait_for(Duration timeout) const {
  return wait_for_event({.fd = event_descriptor_.get(), .events = POLLIN}, timeout);
}

void TerminationSignal::request_termination() const { eventfd_write(event_descriptor_.get(), 1); }

bool TerminationSignal::wait_until_readable(int descriptor) const {
  return wait_for_event_or_signal({.fd = descriptor, .events = POLLIN}, event_descriptor_.get());
}

bool wait_until_writable_or_terminated(int descriptor) {
  return wait_for_event_or_signal({.fd = descriptor, .events = POLLOUT}, signal_event_descriptor);
}

bool wait_until_writable(int descriptor, Duration timeout) {
  return wait_for_event({.fd = descriptor, .events = POLLOUT}, timeout);
}

}  // namespace cedarline::runtime
