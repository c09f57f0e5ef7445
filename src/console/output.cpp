#include "console/output.hpp"

#include <unistd.h>

#include <mutex>
#include <system_error>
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
  explicit OutputStream(int descriptor) : stream_(descriptor) {}

  /// Returns the error of the first write of a series that fails.
  std::error_code write_text(std::string_view text) {
    const std::scoped_lock lock(mutex_);
    while (!text.empty() && wait_until_writable()) {
      const ssize_t size = stream_.write_prefix(text);
      if (size >= 0) {
        text.remove_prefix(size);
        is_failing_ = false;
      } else if (errno != EAGAIN && errno != EINTR) {
        return std::exchange(is_failing_, true) || errno == EPIPE
                   ? std::error_code()
                   : std::error_code(errno, std::generic_category());
      }
    }
    return {};
  }

 private:
  bool wait_until_writable() {
    if (remaining_wait_ <= Duration{}) {
      return false;
    }
    if (runtime::wait_until_writable_or_terminated(stream_.get_descriptor())) {
      return true;
    }
    const TimePoint start_time = runtime::read_boot_clock();
    const bool is_writable =
        runtime::wait_until_writable(stream_.get_descriptor(), remaining_wait_);
    remaining_wait_ =
        is_writable ? remaining_wait_ - (runtime::read_boot_clock() - start_time) : Duration{};
    return is_writable;
  }

  const runtime::StandardStream stream_;
  std::mutex mutex_;
  Duration remaining_wait_ = shutdown_wait_max;
  bool is_failing_ = false;
};

}  // namespace

void print_line(std::string line) {
  static OutputStream stream(STDOUT_FILENO);
  line += '\n';
  if (const std::error_code error = stream.write_text(line)) {
    print_warning("cannot write to standard output: " + error.message());
  }
}

void print_to_standard_error(std::string_view text) {
  static OutputStream stream(STDERR_FILENO);
  std::ignore = stream.write_text(text);
}

void print_warning(const std::string& message) {
  print_to_standard_error("cedarline: warning: " + message + "\n");
}

}  // namespace cedarline::console
