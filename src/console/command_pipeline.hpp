#pragma once

#include <future>
#include <queue>

#include "cedarline/client.hpp"

namespace cedarline::console {

/// Overlaps consecutive changes of the contact and block lists, which the client then sends to the
/// directory in batches, and prints their text replies in order
/// (journal/results/command-timing.md).
class CommandPipeline {
 public:
  /// `poll_input` is called every 20 ms while a reply is awaited.
  CommandPipeline(Client& client, std::function<void()> poll_input)
      : client_(client), poll_input_(std::move(poll_input)) {}

  /// Submits `command` past the pipeline, and returns its text reply.
  std::future<std::string> start_command(Command command);
  void wait_until_ready(const auto& future) const {
    while (future.wait_for(std::chrono::milliseconds(20)) != std::future_status::ready) {
      poll_input_();
    }
  }

  /// Blocks only while the pipeline is full.
  void submit_command(Command command);
  void print_all_replies();

 private:
  void print_oldest_reply();

  Client& client_;
  const std::function<void()> poll_input_;
  std::queue<std::future<std::string>> replies_;
};

}  // namespace cedarline::console
