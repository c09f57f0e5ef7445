#include "console/output_queue.hpp"

#include <fmt/format.h>

#include "console/output.hpp"

namespace cedarline::console {
namespace {

constexpr std::size_t queued_count_max = 100'000;

}  // namespace

void OutputQueue::post_line(std::string line) {
  post_write([line = std::move(line)] { print_line(line); });
}

void OutputQueue::post_warning(std::string message) {
  post_write([message = std::move(message)] { print_warning(message); });
}

void OutputQueue::post_write(std::function<void()> write) {
  if (queued_count_ >= queued_count_max) {
    ++dropped_count_;
    return;
  }
  ++queued_count_;
  loop_.post([this, write = std::move(write)] {
    write();
    --queued_count_;
    if (const std::size_t dropped_count = dropped_count_.exchange(0); dropped_count > 0) {
      print_warning(fmt::format("{} lines were dropped because {} were unread", dropped_count,
                                queued_count_max));
    }
  });
}

}  // namespace cedarline::console
