#include "client/message_queue.hpp"

#include <sys/eventfd.h>

#include <fmt/format.h>

#include "client/json_protocol.hpp"
#include "runtime/clock.hpp"

namespace cedarline::client {

MessageQueue::MessageQueue() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!descriptor_.is_open()) {
    runtime::throw_system_error("cannot create an event descriptor");
  }
}

void MessageQueue::push_event(std::string line) {
  const std::scoped_lock lock(mutex_);
  const bool is_full = event_count_ >= events_max;
  if (std::exchange(is_dropping_events_, is_full) && is_full) {
    return;
  }
  if (is_full) {
    line =
        format_json_warning(runtime::read_boot_clock().time_since_epoch(),
                            fmt::format("events were dropped because {} were unread", events_max));
  }
  ++event_count_;
  push_message({std::move(line)});
}

bool MessageQueue::try_reserve_reply() {
  const std::scoped_lock lock(mutex_);
  const bool has_room = reply_count_ < replies_max;
  reply_count_ += has_room ? 1 : 0;
  return has_room;
}

void MessageQueue::push_reply(std::string line) {
  const std::scoped_lock lock(mutex_);
  push_message({std::move(line), true});
}

void MessageQueue::push_message(Message message) {
  messages_.push_back(std::move(message));
  if (messages_.size() == 1) {
    eventfd_write(descriptor_.get(), 1);
  }
  condition_.notify_one();
}

std::optional<std::string> MessageQueue::pop_message(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  const auto has_message = [this] { return !messages_.empty(); };
  if (timeout < 0ms) {
    condition_.wait(lock, has_message);
  } else if (!condition_.wait_for(lock, timeout, has_message)) {
    return std::nullopt;
  }
  Message message = std::move(messages_.front());
  messages_.pop_front();
  --(message.is_reply ? reply_count_ : event_count_);
  if (eventfd_t count = 0; messages_.empty()) {
    eventfd_read(descriptor_.get(), &count);
  }
  return std::move(message.line);
}

}  // namespace cedarline::client
