#include "console/output.hpp"

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <tuple>
#include <utility>

#include "runtime/clock.hpp"
#include "runtime/standard_stream.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::console {
namespace {

/// For each stream, over all writes after a termination signal.
constexpr Duration shutdown_wait_max = 2s;

class OutputStream {
 public:
  explicit OutputStream(int descriptor) : descriptor_(descriptor) {}

  std::error_code write_text(std::string_view text) {
    const std::scoped_lock lock(mutex_);
    while (!text.empty() && wait_until_writable()) {
      const ssize_t size = runtime::write_prefix(descriptor_, text);
      if (size >= 0) {
        text.remove_prefix(size);
      } else if (errno != EAGAIN && errno != EINTR) {
        return {errno, std::generic_category()};
      }
    }
    return {};
  }

 private:
  bool wait_until_writable() {
    if (remaining_wait_ <= Duration{}) {
      return false;
    }
    if (runtime::wait_until_writable_or_terminated(descriptor_)) {
      return true;
    }
    const TimePoint start_time = runtime::read_boot_clock();
    const bool is_writable = runtime::wait_until_writable(descriptor_, remaining_wait_);
    remaining_wait_ =
        is_writable ? remaining_wait_ - (runtime::read_boot_clock() - start_time) : Duration{};
    return is_writable;
  }

  const int descriptor_;
  std::mutex mutex_;
  Duration remaining_wait_ = shutdown_wait_max;
};

}  // namespace

void print_line(std::string line) { std::ignore = write_line(std::move(line)); }

std::error_code write_line(std::string line) {
  static OutputStream stream(STDOUT_FILENO);
  static std::atomic<bool> is_failing = false;
  line += '\n';
  const std::error_code error = stream.write_text(line);
  const bool was_failing = is_failing.exchange(static_cast<bool>(error));
  if (error && !was_failing && error != std::errc::broken_pipe) {
    print_warning("cannot write to standard output: " + error.message());
  }
  return error;
}

void print_to_standard_error(std::string_view text) {
  static OutputStream stream(STDERR_FILENO);
  std::ignore = stream.write_text(text);
}

void print_warning(const std::string& message) {
  print_to_standard_error("cedarline: warning: " + message + "\n");
}

}  // namespace cedarline::console
