#include "runtime/descriptor_watcher.hpp"

#include <utility>

#include "runtime/poller.hpp"

namespace cedarline::runtime {

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor)
    : poller_(loop.get_poller()), descriptor_(descriptor) {}

DescriptorWatcher::~DescriptorWatcher() { set_events(0); }

void DescriptorWatcher::wait_until_readable(std::function<void()> callback) {
  on_readable_ = std::move(callback);
  set_events(events_ | EPOLLIN);
}

void DescriptorWatcher::wait_until_writable(std::function<void()> callback) {
  on_writable_ = std::move(callback);
  set_events(events_ | EPOLLOUT);
}

void DescriptorWatcher::cancel_waits() {
  on_readable_ = nullptr;
  on_writable_ = nullptr;
  set_events(0);
}

void DescriptorWatcher::set_events(std::uint32_t events) {
  poller_.set_events(descriptor_, this, events_, events);
  events_ = events;
}

// At most one callback runs, because it may destroy the watcher; the next wait reports the other
// event again. Writing goes first, since only the remote end can keep a socket readable forever.
// An event stays registered until it occurs with no callback, as most callbacks wait again.
void DescriptorWatcher::handle_events(std::uint32_t events) {
  if (on_writable_ && (events & ~EPOLLIN) != 0) {
    std::exchange(on_writable_, nullptr)();
  } else if (on_readable_ && (events & ~EPOLLOUT) != 0) {
    std::exchange(on_readable_, nullptr)();
  } else {
    set_events((on_readable_ ? +EPOLLIN : 0U) | (on_writable_ ? +EPOLLOUT : 0U));
  }
}

}  // namespace cedarline::runtime
