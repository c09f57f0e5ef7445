#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/descriptor.hpp"

namespace cedarline::client {

/// The JSON lines that a C application has yet to receive. It is thread-safe.
class MessageQueue {
 public:
  static constexpr std::size_t events_max = 100'000;
  static constexpr std::size_t replies_max = 16'384;

  /// Throws std::system_error.
  MessageQueue();

  /// Past events_max it drops `line`. One warning stands for each run of dropped events.
  void push_event(std::string line);
  /// Returns false at replies_max. Otherwise one push_reply must follow.
  bool try_reserve_reply();
  void push_reply(std::string line);

  /// A negative `timeout` never expires.
  std::optional<std::string> pop_message(std::chrono::milliseconds timeout);
  /// It is readable while the queue is not empty.
  int get_descriptor() const { return descriptor_.get(); }

 private:
  struct Message {
    std::string line;
    bool is_reply = false;
  };

  void push_message(Message message);

  runtime::Descriptor descriptor_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Message> messages_;
  std::size_t event_count_ = 0;
  /// With the reserved ones.
  std::size_t reply_count_ = 0;
  bool is_dropping_events_ = false;
};

}  // namespace cedarline::client
