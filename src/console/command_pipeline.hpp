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
  explicit CommandPipeline(Client& client) : client_(client) {}

  /// Blocks only while the pipeline is full.
  void submit_command(Command command);
  void print_all_replies();

 private:
  void print_oldest_reply();

  Client& client_;
  std::queue<std::future<std::string>> replies_;
};

}  // namespace cedarline::console
